// Gives a forged SYN other options or a payload, as an attacker may.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "model/random.hpp"
#include "packet/write.hpp"

namespace syntick::lab {

class SynShape {
 public:
  static constexpr uint32_t kMaxIpOptionsSize = 40;
  static constexpr uint32_t kMaxPayloadSize = 1360;

  // With empty `layouts`, a SYN keeps its TCP options.
  SynShape(uint32_t ip_options_size, uint32_t payload_size, std::vector<EncodedOptions> layouts = {})
      : ip_options_size_(ip_options_size), payload_(payload_size, 'x'), layouts_(std::move(layouts)) {}
  // Takes the fields of a "shape" command. Throws InputError.
  explicit SynShape(const nlohmann::json& command);

  // `packet` is the SYN that `syn` was parsed from. Returns the size of the one in `output`.
  uint32_t write_syn(Segment syn, const uint8_t* packet, Random& random, uint8_t* output) const;

 private:
  void insert_ip_options(bool is_ipv4, uint32_t size, uint8_t* packet) const;

  uint32_t ip_options_size_;
  std::vector<uint8_t> payload_;
  std::vector<EncodedOptions> layouts_;
};

}  // namespace syntick::lab
