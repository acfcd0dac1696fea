// Everything that is derived from a base key with HKDF-SHA256. docs/keyring.md gives the exact bytes.
#pragma once

#include "keyring/keyring.hpp"

namespace syntick {

SipKey derive_slot_key(const BaseKey& key, int64_t slot);
Fingerprint derive_fingerprint(const BaseKey& key);
Secret derive_status_key(const BaseKey& key);
Secret derive_feed_key(const BaseKey& key);

}  // namespace syntick
