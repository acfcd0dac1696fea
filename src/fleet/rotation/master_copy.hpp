// The operator's keyring file, and FILE.lock beside it, which coordinates the commands that change it.
#pragma once

#include <filesystem>

#include "base/file_descriptor.hpp"
#include "keyring/keyring.hpp"

namespace syntick {

// The value ends the record in the lock file. kActivated is a planned rotation that awaits `retire`.
enum class RotationKind : char { kPlanned = '\n', kEmergency = '!', kActivated = '+', kRetiredByWatch = '-' };

class MasterCopy {
 public:
  explicit MasterCopy(const std::string& path);

  const std::filesystem::path& get_path() const { return path_; }
  Keyring read_keyring() const;
  // Throws if the file no longer holds `expected`, which means that an emergency rotation took over.
  void check_unchanged(const Keyring& expected) const;

  // Held until the process ends. False if another process holds it. Call it once, before any change.
  bool try_lock_rotation();
  // Replaces the keyring with update(keyring) and returns that. Updates exclude each other, but do not need
  // the rotation lock, so an emergency rotation never waits for a planned one.
  template <class Update>
  Keyring update_keyring(Update update) {
    const FileDescriptor write_lock = lock_writes();
    Keyring keyring = update(read_keyring());
    write_keyring(keyring);
    return keyring;
  }

  // Waits briefly for another command's publication, which ends as soon as it sees a newer master copy.
  // Takes no lock if the lock file cannot be opened: a read-only file system must not stop a delivery.
  FileDescriptor lock_publications() const;

  // A rotation's last generation looks like that of a fleet at rest. This record tells a resumed run to
  // finish it instead of starting another rotation, and `syntick watch` that it may deliver a step.
  void set_unconfirmed_generation(int64_t generation, RotationKind kind);
  std::optional<RotationKind> find_unconfirmed_rotation(int64_t generation) const;
  void clear_unconfirmed_generation(int64_t generation);
  // For a new master copy: the record is that of a lost one.
  void discard_record() const;

 private:
  FileDescriptor open_lock_file() const;
  FileDescriptor lock_writes() const;
  void write_keyring(const Keyring& keyring) const;

  std::filesystem::path path_;
  std::string lock_path_;
  FileDescriptor lock_file_;
};

}  // namespace syntick
