#include "base/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <filesystem>

#include "base/errors.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

void write_and_sync(int descriptor, std::string_view text, const std::string& path) {
  while (!text.empty()) {
    const ssize_t size = write(descriptor, text.data(), text.size());
    text.remove_prefix(static_cast<size_t>(check_system_call(size, "cannot write {}", path)));
  }
  check_system_call(fsync(descriptor), "cannot sync {}", path);
}

void sync_directory(const std::string& path) {
  const FileDescriptor directory(
      check_system_call(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "cannot open {}", path));
  check_system_call(fsync(directory.get()), "cannot sync {}", path);
}

}  // namespace

std::string read_file(const std::string& path, size_t max_size) try {
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), "cannot open {}", path));
  struct stat status{};
  check_system_call(fstat(file.get(), &status), "cannot read {}", path);
  if (!S_ISREG(status.st_mode)) throw InputError(fmt::format("{} is not a regular file", path));

  std::string contents;
  char chunk[4096];
  while (const ssize_t size =
             check_system_call(read(file.get(), chunk, sizeof(chunk)), "cannot read {}", path)) {
    contents.append(chunk, size);
    if (contents.size() > max_size) {
      throw InputError(
          fmt::format("{} is larger than {} bytes; check that it is the right file", path, max_size));
    }
  }
  return contents;
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

void copy_access(const std::string& path, int descriptor, mode_t permissions) {
  struct stat status{};
  if (stat(path.c_str(), &status) == 0) {
    // Only root can keep the owner, and only a member the group. Another group must not inherit its access.
    const bool keeps_group =
        fchown(descriptor, geteuid() == 0 ? status.st_uid : geteuid(), status.st_gid) == 0;
    permissions |= status.st_mode & (S_IRWXU | (keeps_group ? S_IRWXG : 0));
    constexpr const char* kAclName = "system.posix_acl_access";
    char acl[4096];
    if (const ssize_t size = getxattr(path.c_str(), kAclName, acl, sizeof(acl)); size > 0) {
      check_system_call(fsetxattr(descriptor, kAclName, acl, size, 0), "cannot keep the ACL of {}", path);
    }
  }
  check_system_call(fchmod(descriptor, permissions), "cannot set the mode of {}", path);
}

void write_file(const std::string& path, std::string_view text, WriteMode mode, mode_t permissions) {
  std::string temporary_name = path + ".XXXXXX";
  const FileDescriptor file(
      check_system_call(mkostemp(temporary_name.data(), O_CLOEXEC), "cannot create {}", path));
  try {
    copy_access(path, file.get(), permissions);
    write_and_sync(file.get(), text, path);
    // Unlike rename, link refuses to replace a file.
    const auto install_file = mode == WriteMode::kCreate ? link : rename;
    check_system_call(install_file(temporary_name.c_str(), path.c_str()), "cannot create {}", path);
  } catch (const std::system_error&) {
    unlink(temporary_name.c_str());
    throw;
  }
  if (mode == WriteMode::kCreate) unlink(temporary_name.c_str());
  sync_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace syntick
