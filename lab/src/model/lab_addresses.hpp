// The address ranges that generated packets may carry. None is routed on the Internet.
#pragma once

#include "packet/address.hpp"

namespace syntick::lab {

inline constexpr const char* kLabRangesText = "198.18.0.0/15, 240.0.0.0/4, 192.0.2.0/24 and 2001:db8::/32";

// True if every address that shares the first `prefix_length` bits of `address` is a lab address.
// `prefix_length` counts bits of the address's own family.
inline bool is_lab_prefix(const Address& address, uint32_t prefix_length) {
  const uint32_t first_word = __builtin_bswap32(address.words[address.is_ipv4() ? 3 : 0]);
  const auto is_within = [&](uint32_t network, uint32_t length) {
    return prefix_length >= length && (first_word ^ network) >> (32 - length) == 0;
  };
  if (!address.is_ipv4()) return is_within(0x20010db8, 32);
  return is_within(0xc6120000, 15) || is_within(0xf0000000, 4) || is_within(0xc0000200, 24);
}

inline bool is_lab_address(const Address& address) { return is_lab_prefix(address, 32); }

}  // namespace syntick::lab
