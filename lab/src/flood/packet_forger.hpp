#pragma once

#include <array>
#include <span>
#include <vector>

#include "flood/syn_shape.hpp"
#include "flood/tuple_source.hpp"
#include "tunnel/framing.hpp"

namespace syntick::lab {

struct alignas(64) ForgedPacket {
  std::array<uint8_t, kSmallPacketSize> bytes;
  uint32_t size;

  PacketView get_view() const { return {bytes.data(), size}; }
};

// kDerived: as derive_sequence() says.
enum class Sequences : uint8_t { kRandom, kDerived };

// Builds the packets of one flood entry of any kind but "replay" and "idle_connection".
// Immutable, so workers share it.
class PacketForger {
 public:
  // `population` must outlive the forger.
  PacketForger(const Population& population, uint32_t flood_index, Sequences sequences = Sequences::kRandom);

  // Fills up to kForgeBatchSize `packets`. With sent_twice, the second half repeats the first.
  void forge_packets(uint64_t seed, std::span<ForgedPacket> packets) const;
  void forge_distinct_packets(uint64_t seed, std::span<ForgedPacket> packets) const;

  const FloodPlan& get_plan() const { return flood_; }
  bool has_random_tuples() const { return tuple_source_.is_random(); }
  // The bits of a source address's last word that may take any value.
  uint32_t get_random_address_bits(Family family) const {
    return tuple_source_.get_random_address_bits(family);
  }

 private:
  // A packet of one stack, MSS, shape and family whose varying fields are zero, with the checksum of the
  // rest.
  struct Template {
    ForgedPacket packet;
    uint64_t timestamp_mask;  // over TSval and TSecr
    uint32_t timestamp_offset;
    uint32_t tcp_offset;
    uint32_t ip_sum;
    uint32_t tcp_sum;
    uint8_t initial_ttl;
  };

  Template make_template(Family family, Stack stack, uint16_t mss, const SynShape& shape) const;
  template <Family kFamily>
  void fill_template(const Flow& flow, Random& random, ForgedPacket& packet) const;
  template <class GetFamily, class GetFlow>
  void fill_templates(GetFamily get_family, GetFlow get_flow, Random& random,
                      std::span<ForgedPacket> packets) const;

  const FloodPlan& flood_;
  TupleSource tuple_source_;
  Sequences sequences_;
  uint64_t sequence_mask_;                          // over the sequence and acknowledgement numbers
  std::array<std::vector<Template>, 2> templates_;  // by Family
  WeightedSampler template_sampler_;
};

}  // namespace syntick::lab
