#include "fleet/rotation/master_copy.hpp"

#include <fcntl.h>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/system_call.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

constexpr off_t kRotationLockOffset = 0;
constexpr off_t kWriteLockOffset = 1;
constexpr off_t kPublicationLockOffset = 2;
constexpr int64_t kPublicationLockTimeoutMs = 1000;

int lock_byte(const FileDescriptor& file, int command, off_t offset) {
  const struct flock range = {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1, .l_pid = 0};
  return fcntl(file.get(), command, &range);
}

// Of fixed size, so that one write replaces it.
std::string format_record(int64_t generation, RotationKind kind) {
  return fmt::format("{:020}{}", generation, static_cast<char>(kind));
}

// Resolves symbolic links, so that every name of the file has the same lock and a write keeps the link.
std::filesystem::path resolve_keyring_path(const std::string& path) {
  read_keyring_file(path);  // fails with a clear message before a lock file is created
  return std::filesystem::canonical(path);
}

}  // namespace

MasterCopy::MasterCopy(const std::string& path)
    : path_(resolve_keyring_path(path)), lock_path_(path_.string() + ".lock") {}

Keyring MasterCopy::read_keyring() const { return read_keyring_file(path_); }

void MasterCopy::check_unchanged(const Keyring& expected) const {
  if (const Keyring actual = read_keyring(); actual != expected) {
    throw std::runtime_error(fmt::format("stopping: another command changed {} from generation {} to {}",
                                         path_.string(), expected.generation, actual.generation));
  }
}

bool MasterCopy::try_lock_rotation() {
  lock_file_ = open_lock_file();
  const int result = lock_byte(lock_file_, F_OFD_SETLK, kRotationLockOffset);
  if (result < 0 && (errno == EAGAIN || errno == EACCES)) return false;
  check_system_call(result, "cannot lock {}", lock_path_);
  return true;
}

FileDescriptor MasterCopy::lock_publications() const try {
  FileDescriptor file = open_lock_file();
  const int64_t deadline_ms = get_monotonic_ms() + kPublicationLockTimeoutMs;
  while (lock_byte(file, F_OFD_SETLK, kPublicationLockOffset) < 0 && get_monotonic_ms() < deadline_ms)
    sleep_ms(5);
  return file;
} catch (const std::system_error&) {
  return {};
}

void MasterCopy::set_unconfirmed_generation(int64_t generation, RotationKind kind) {
  const std::string record = format_record(generation, kind);
  check_system_call(pwrite(lock_file_.get(), record.data(), record.size(), 0), "cannot write {}", lock_path_);
  check_system_call(fsync(lock_file_.get()), "cannot sync {}", lock_path_);
}

std::optional<RotationKind> MasterCopy::find_unconfirmed_rotation(int64_t generation) const {
  if (!std::filesystem::exists(lock_path_)) return std::nullopt;
  const std::string record = read_file(lock_path_, kMaxKeyringSize);
  for (const RotationKind kind : {RotationKind::kPlanned, RotationKind::kEmergency, RotationKind::kActivated,
                                  RotationKind::kRetiredByWatch}) {
    if (record == format_record(generation, kind)) return kind;
  }
  return std::nullopt;
}

void MasterCopy::clear_unconfirmed_generation(int64_t generation) {
  const FileDescriptor write_lock = lock_writes();
  if (const auto kind = find_unconfirmed_rotation(generation);
      kind == RotationKind::kPlanned || kind == RotationKind::kEmergency)
    set_unconfirmed_generation(0, RotationKind::kPlanned);
}

void MasterCopy::discard_record() const {
  if (std::filesystem::exists(lock_path_))
    check_system_call(ftruncate(lock_writes().get(), 0), "cannot truncate {}", lock_path_);
}

FileDescriptor MasterCopy::open_lock_file() const {
  constexpr int kFlags = O_RDWR | O_NOFOLLOW | O_CLOEXEC;
  if (FileDescriptor file(open(lock_path_.c_str(), kFlags | O_CREAT | O_EXCL, 0600)); file.is_open()) {
    copy_access(path_, file.get(), 0600);  // whoever may change the keyring needs the lock
    return file;
  }
  return FileDescriptor(
      check_system_call(open(lock_path_.c_str(), kFlags | O_CREAT, 0600), "cannot open {}", lock_path_));
}

FileDescriptor MasterCopy::lock_writes() const {
  FileDescriptor file = open_lock_file();
  check_system_call(lock_byte(file, F_OFD_SETLKW, kWriteLockOffset), "cannot lock {}", lock_path_);
  return file;
}

void MasterCopy::write_keyring(const Keyring& keyring) const {
  write_keyring_file(path_, keyring, WriteMode::kReplace);
}

}  // namespace syntick
