// libpcap refuses a pcapng file whose interfaces differ in link type or snapshot length, which Wireshark and
// mergecap write whenever they combine interfaces.
#pragma once

#include <cstdio>
#include <vector>

#include "explain/capture_file.hpp"

namespace syntick {

using FileStream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

class PcapngFile final : public CaptureFile {
 public:
  explicit PcapngFile(FileStream stream);

  std::optional<CapturedFrame> read_frame() override;

 private:
  struct InterfaceDescription {
    int link_type = 0;
    long double ticks_per_second = 1e6;
    int64_t time_offset_s = 0;
  };

  // False at the end of the file.
  bool read_block();
  void append_bytes(size_t size);
  // Offsets count from the start of the present block.
  std::span<const uint8_t> get_bytes(size_t offset, size_t size) const;
  uint64_t get_integer(size_t offset, size_t size) const;

  InterfaceDescription parse_interface_description() const;
  CapturedFrame parse_enhanced_packet() const;

  FileStream stream_;
  std::vector<uint8_t> block_;
  bool is_big_endian_ = false;
  std::vector<InterfaceDescription> interfaces_;  // of the present section
};

}  // namespace syntick
