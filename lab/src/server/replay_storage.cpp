#include "server/replay_storage.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/errors.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick::lab {

ReplayStorage::ReplayStorage(const std::string& path, size_t word_count, const SipKey& hash_key)
    : word_count_(word_count) {
  const size_t size = sizeof(SipKey) + word_count * sizeof(uint64_t);
  FileDescriptor file;
  if (!path.empty()) {
    file = FileDescriptor(check_system_call(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                                            "cannot open the replay file {}", path));
    const off_t old_size = lseek(file.get(), 0, SEEK_END);
    if (old_size != 0 && old_size != static_cast<off_t>(size)) {
      throw InputError(
          fmt::format("{} is not a replay file: it has {} bytes instead of {}", path, old_size, size));
    }
    check_system_call(ftruncate(file.get(), static_cast<off_t>(size)), "cannot size the replay file {}",
                      path);
  }
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      file.is_open() ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, file.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map {} bytes of replay memory", size);
  mapping_ = {static_cast<SipKey*>(memory), [size](SipKey* address) { munmap(address, size); }};
  if (*mapping_ == SipKey{}) *mapping_ = hash_key;
}

ReplaySet ReplayStorage::make_set() const {
  return {reinterpret_cast<ReplayBucket*>(mapping_.get() + 1),
          static_cast<uint32_t>(word_count_ * sizeof(uint64_t) / sizeof(ReplayBucket)), *mapping_};
}

}  // namespace syntick::lab
