// Tells inbound packets from outbound ones.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "base/services.hpp"
#include "model/address_shard.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {

// A faster ServiceSet::contains_address(): one bit test rules out almost every client, and one comparison
// confirms an IPv4 service.
class ServiceAddresses {
 public:
  explicit ServiceAddresses(const ServiceSet& services) : services_(services) {
    for (const Service& service : list_services(services)) {
      last_word_hashes_.set(hash_word(service.address.words[3]));
      if (service.address.is_ipv4()) ipv4_words_.push_back(service.address.words[3]);
    }
  }

  // `packet` must be is_whole_packet().
  SYNTICK_INLINE bool contains_destination(PacketView packet) const {
    if (packet.data[0] >> 4 != 4) return services_.contains_address(get_destination(packet));
    for (const uint32_t word : ipv4_words_) {
      if (word == load_last_destination_word(packet)) return true;
    }
    return false;
  }

  // False for almost all packets for which contains_destination() is false, and for no other.
  SYNTICK_INLINE bool may_contain_destination(PacketView packet) const {
    return last_word_hashes_[hash_word(load_last_destination_word(packet))];
  }

 private:
  static constexpr uint32_t kHashBitCount = 12;

  static uint32_t hash_word(uint32_t word) { return word * kGoldenRatio >> (64 - kHashBitCount); }

  ServiceSet services_;
  std::vector<uint32_t> ipv4_words_;
  std::bitset<1 << kHashBitCount> last_word_hashes_;
};

}  // namespace syntick::lab
