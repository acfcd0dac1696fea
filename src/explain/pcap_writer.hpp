// Writes IP packets to a pcap file.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

struct pcap_dumper;

namespace syntick {

class PcapWriter {
 public:
  // `path` may be "-" for stdout. A new file is readable only by its owner. Throws InputError.
  PcapWriter(const std::string& path, uint32_t snapshot_length);

  void write_packet(int64_t unix_time_us, std::span<const uint8_t> bytes, uint32_t original_size);
  // Throws if a write has failed.
  void flush_packets();

 private:
  std::string path_;
  std::shared_ptr<pcap_dumper> dumper_;
};

}  // namespace syntick
