// Seeded keys, SYNs and completions for tests of the packet path.
#pragma once

#include <random>

#include "base/services.hpp"
#include "cookie/cookie.hpp"
#include "packet/write.hpp"

namespace syntick::test {

inline constexpr Endpoint kIpv4Service = {{{0, 0, Address::kIpv4Marker, to_wire(0xc0000201)}}, 443};
inline constexpr Endpoint kIpv6Service = {{{to_wire(0x20010db8), 0, 0, to_wire(1)}}, 8443};
inline const ServiceSet kServices = make_service_set({kIpv4Service, kIpv6Service});

class SynGenerator {
 public:
  explicit SynGenerator(uint64_t seed) : engine_(seed) {}

  uint32_t draw_word() { return static_cast<uint32_t>(engine_()); }
  uint32_t draw_below(uint32_t limit) { return draw_word() % limit; }
  bool draw_flag() { return draw_below(2) == 0; }

  LiveKeys draw_keys(uint32_t count, ServerOptions server = {1460, 16384, 7}) {
    LiveKeys keys{};
    keys.count = count;
    for (uint32_t index = 0; index < count; ++index)
      keys.keys[index] = {{engine_(), engine_()}, index, server, 0};
    return keys;
  }

  // A SYN for kServices with any combination of options and an MSS that is not refused.
  Segment draw_syn(bool is_ipv4) {
    const Endpoint& service = is_ipv4 ? kIpv4Service : kIpv6Service;
    const Address source = is_ipv4
                               ? Address{{0, 0, Address::kIpv4Marker, to_wire(0xf0000000 | draw_word() >> 5)}}
                               : Address{{to_wire(0x20010db8), draw_word() | 1, draw_word(), draw_word()}};
    Segment syn;
    syn.flow = {source, service.address, static_cast<uint16_t>(draw_word()), service.port};
    syn.sequence = draw_word();
    syn.window = static_cast<uint16_t>(draw_word());
    syn.flags = kSyn | (draw_word() & (kEce | kCwr | kPsh));
    syn.traffic_class = static_cast<uint8_t>(draw_word());
    const uint32_t mss =
        draw_flag() ? 1220 + draw_below(260) : get_min_mss(is_ipv4) + draw_below(draw_flag() ? 900 : 64000);
    syn.options = {.timestamp_value = draw_word(),
                   .timestamp_echo = 0,
                   .mss = static_cast<uint16_t>(mss),
                   .window_scale = static_cast<uint8_t>(draw_below(draw_flag() ? 11 : 20)),
                   .has_mss = draw_below(10) != 0,
                   .has_window_scale = draw_below(4) != 0,
                   .sack_permitted = draw_below(4) != 0,
                   .has_timestamps = draw_flag()};
    return syn;
  }

  // Options in any order and of any kind, most of them well-formed.
  EncodedOptions draw_options() {
    constexpr uint8_t kKinds[][2] = {{1, 1},  {1, 1},  {2, 4},  {3, 3},   {4, 2},
                                     {8, 10}, {30, 4}, {34, 2}, {254, 6}, {0, 1}};
    EncodedOptions options{{}, 4 * draw_below(11)};
    for (uint32_t offset = 0; offset < options.size;) {
      const auto& [kind, length] = kKinds[draw_below(draw_below(8) == 0 ? 10 : 9)];
      if (offset + length > options.size && draw_below(40) != 0) continue;
      for (uint32_t index = 0; index < length && offset + index < options.size; ++index) {
        options.bytes[offset + index] = index == 0   ? kind
                                        : index == 1 ? length
                                                     : static_cast<uint8_t>(draw_word());
      }
      offset += length;
    }
    return options;
  }

 private:
  std::mt19937_64 engine_;
};

inline Segment complete_handshake(const SlotKey& key, const Segment& syn) {
  Segment syn_ack;
  make_syn_ack(key, syn, syn_ack);
  return make_completion(syn_ack);
}

}  // namespace syntick::test
