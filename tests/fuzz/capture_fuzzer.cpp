// The input is a pcap or pcapng file, read with and without a tunnel port. Any exception other than
// InputError is a failure.
#include <sys/mman.h>
#include <unistd.h>

#include <fmt/core.h>

#include "base/errors.hpp"
#include "base/file_descriptor.hpp"
#include "explain/capture.hpp"
#include "fuzz/instruction_sets.hpp"

namespace syntick::test {
namespace {

void check_capture(const std::string& path, std::optional<uint16_t> tunnel_port) {
  uint64_t frame_number = 1;
  try {
    read_capture(path, tunnel_port, [&](const CapturedPacket& captured) {
      check_property(captured.frame_number >= frame_number, "frames are visited in order");
      frame_number = captured.frame_number;
      check_property(captured.unix_time_us >= 0, "a frame's time is not negative");
      // Lanes read kPacketReadSize bytes of any packet, and the checksum reads the rest.
      if (captured.packet.size != 0) compare_instruction_sets(std::vector(4, captured.packet));
    });
  } catch (const InputError& error) {
    check_property(std::string_view(error.what()).find(path) != std::string_view::npos,
                   "an error names the file");
  }
}

}  // namespace
}  // namespace syntick::test

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const syntick::FileDescriptor file(memfd_create("capture", MFD_CLOEXEC));
  syntick::test::check_property(write(file.get(), data, size) == static_cast<ssize_t>(size),
                                "the input is written");
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  syntick::test::check_capture(path, std::nullopt);
  syntick::test::check_capture(path, 4789);
  return 0;
}
