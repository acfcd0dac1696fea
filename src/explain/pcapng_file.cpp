#include "explain/pcapng_file.hpp"

#include <cmath>

#include <fmt/core.h>

#include "base/errors.hpp"

namespace syntick {
namespace {

enum BlockType : uint32_t {
  kInterfaceDescription = 1,
  kObsoletePacket = 2,
  kSimplePacket = 3,
  kEnhancedPacket = 6,
  kSectionHeader = 0x0a0d0d0a,
};

constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr size_t kMinBlockSize = 12;  // the type, and the size before and after the body
constexpr size_t kMaxBlockSize = size_t{16} * 1024 * 1024;
constexpr uint64_t kTimeResolutionOption = 9;
constexpr uint64_t kTimeOffsetOption = 14;
constexpr long double kMaxUnixTimeSeconds = UINT32_MAX;

}  // namespace

PcapngFile::PcapngFile(FileStream stream) : stream_(std::move(stream)) {
  append_bytes(4);
  if (get_integer(0, 4) != kSectionHeader) throw InputError("unknown file format");
}

std::optional<CapturedFrame> PcapngFile::read_frame() {
  while (read_block()) {
    switch (get_integer(0, 4)) {
      case kSectionHeader:
        interfaces_.clear();
        break;
      case kInterfaceDescription:
        interfaces_.push_back(parse_interface_description());
        break;
      case kEnhancedPacket:
        return parse_enhanced_packet();
      case kObsoletePacket:
      case kSimplePacket:
        throw InputError("only enhanced packet blocks are supported; convert the file with editcap");
      default:  // statistics, names and other metadata
        break;
    }
  }
  return std::nullopt;
}

bool PcapngFile::read_block() {
  if (block_.size() >= kMinBlockSize) block_.clear();  // keeps the type that the constructor has read
  if (block_.empty() && std::ungetc(std::fgetc(stream_.get()), stream_.get()) == EOF) return false;
  append_bytes(kMinBlockSize - block_.size());
  if (get_integer(0, 4) == kSectionHeader) {
    is_big_endian_ = block_[8] == kByteOrderMagic >> 24;
    if (get_integer(8, 4) != kByteOrderMagic) throw InputError("a section header has no byte-order magic");
  }
  const size_t size = get_integer(4, 4);
  if (size < kMinBlockSize || size > kMaxBlockSize) {
    throw InputError(
        fmt::format("expected a block size from {} to {} bytes, got {}", kMinBlockSize, kMaxBlockSize, size));
  }
  append_bytes(size - kMinBlockSize);
  return true;
}

void PcapngFile::append_bytes(size_t size) {
  const size_t offset = block_.size();
  block_.resize(offset + size);
  if (std::fread(block_.data() + offset, 1, size, stream_.get()) != size) {
    throw InputError("the file ends inside a block");
  }
}

std::span<const uint8_t> PcapngFile::get_bytes(size_t offset, size_t size) const {
  if (offset + size > block_.size()) {
    throw InputError(fmt::format("a field ends at byte {} of a block of {}", offset + size, block_.size()));
  }
  return std::span(block_).subspan(offset, size);
}

uint64_t PcapngFile::get_integer(size_t offset, size_t size) const {
  const std::span<const uint8_t> bytes = get_bytes(offset, size);
  uint64_t value = 0;
  for (size_t index = 0; index < size; ++index) {
    value = value << 8 | bytes[is_big_endian_ ? index : size - 1 - index];
  }
  return value;
}

PcapngFile::InterfaceDescription PcapngFile::parse_interface_description() const {
  InterfaceDescription description{.link_type = static_cast<int>(get_integer(8, 2))};
  // Each option is a code, a size, and a value padded to 4 bytes.
  for (size_t offset = 16; offset + 8 < block_.size();
       offset += 4 + (get_integer(offset + 2, 2) + 3) / 4 * 4) {
    const uint64_t code = get_integer(offset, 2);
    if (code == kTimeResolutionOption) {
      const uint64_t resolution = get_integer(offset + 4, 1);
      description.ticks_per_second = std::pow((resolution & 0x80) != 0 ? 2.0L : 10.0L, resolution & 0x7f);
    } else if (code == kTimeOffsetOption) {
      description.time_offset_s = static_cast<int64_t>(get_integer(offset + 4, 8));
    }
  }
  return description;
}

CapturedFrame PcapngFile::parse_enhanced_packet() const {
  const size_t interface_index = get_integer(8, 4);
  if (interface_index >= interfaces_.size()) {
    throw InputError(fmt::format("interface {} has no description", interface_index));
  }
  const InterfaceDescription& description = interfaces_[interface_index];
  const uint64_t tick_count = get_integer(12, 4) << 32 | get_integer(16, 4);
  const long double time_s = tick_count / description.ticks_per_second + description.time_offset_s;
  if (time_s < 0 || time_s > kMaxUnixTimeSeconds) {
    throw InputError(fmt::format("the Unix time {:.0f} s is out of range", time_s));
  }
  return {.link_type = description.link_type,
          .unix_time_us = std::llround(time_s * 1e6L),
          .bytes = get_bytes(28, get_integer(20, 4)),
          .original_size = static_cast<uint32_t>(get_integer(24, 4))};
}

}  // namespace syntick
