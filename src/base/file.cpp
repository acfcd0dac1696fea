#include "base/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/errors.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {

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

}  // namespace syntick
