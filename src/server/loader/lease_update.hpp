// Gives a new keyring to the programs whose `syntick server` process is down or paused.
#pragma once

#include "keyring/keyring.hpp"

namespace syntick::server {

// Updates each such lease in this network namespace and its peers that issues with a key of `keyring` or of
// `replaced_fingerprints`, so none of another fleet. If `may_be_late`, it updates only those that are behind
// `keyring` in its rotation. Returns the interfaces' names.
std::vector<std::string> update_unattended_leases(const Keyring& keyring,
                                                  std::vector<std::string> replaced_fingerprints,
                                                  bool may_be_late);

}  // namespace syntick::server
