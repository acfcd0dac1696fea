// Reads the frames of a pcap or pcapng file.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

namespace syntick {

struct CapturedFrame {
  int link_type;
  int64_t unix_time_us;
  std::span<const uint8_t> bytes;  // valid until the next read
  uint32_t original_size;          // exceeds bytes.size() if the snapshot length cut the frame
};

class CaptureFile {
 public:
  virtual ~CaptureFile() = default;

  // Empty at the end of the file. Throws InputError if the file is damaged.
  virtual std::optional<CapturedFrame> read_frame() = 0;
};

// `path` may be "-" for stdin. Throws InputError.
std::unique_ptr<CaptureFile> open_capture_file(const std::string& path);

}  // namespace syntick
