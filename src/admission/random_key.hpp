#pragma once

#include <sys/random.h>

#include "base/system_call.hpp"
#include "cookie/siphash.hpp"

namespace syntick {

// A secret key for a table whose entries clients choose.
inline SipKey generate_random_key() {
  SipKey key{};
  check_system_call(getrandom(&key, sizeof(key), 0), "cannot generate a random key");
  return key;
}

}  // namespace syntick
