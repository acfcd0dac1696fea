#pragma once

#include <optional>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "bpf/object.hpp"
#include "keyring/watcher.hpp"
#include "packet/address.hpp"

namespace syntick::lab {

// Counts the replies on `interfaces`, with an XDP program that is detached when this object or the process
// ends.
class ReplyChecker {
 public:
  // Validates no cookies if `keyring_path` is empty.
  ReplyChecker(std::span<const Interface> interfaces, std::span<const Endpoint> services,
               const std::string& keyring_path);

  uint64_t count_replies() const;
  // The "replies" and "cookies" fields of a progress event.
  nlohmann::json collect_results();

 private:
  uint64_t read_count(uint32_t kind_index) const;
  void validate_samples();

  BpfObject object_;
  std::vector<FileDescriptor> links_;
  std::optional<KeyringWatcher> keyring_watcher_;
  uint64_t valid_cookie_count_ = 0;
  uint64_t invalid_cookie_count_ = 0;
};

}  // namespace syntick::lab
