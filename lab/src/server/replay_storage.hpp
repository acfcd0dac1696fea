// The memory of a simulated server's ReplaySet.
#pragma once

#include <memory>
#include <string>

#include "admission/replay_set.hpp"

namespace syntick::lab {

// With a file, it outlives the process, as the server's BPF map does. Unused pages take no memory.
class ReplayStorage {
 public:
  // `path` may be empty. `hash_key` is used unless the file already has one.
  ReplayStorage(const std::string& path, size_t word_count, const SipKey& hash_key);

  ReplaySet make_set() const;

 private:
  std::shared_ptr<SipKey> mapping_;  // the key, and then the words
  size_t word_count_;
};

}  // namespace syntick::lab
