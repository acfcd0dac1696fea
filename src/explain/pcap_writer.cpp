#include "explain/pcap_writer.hpp"

#include <pcap/pcap.h>
#include <sys/stat.h>

#include <cstdio>

#include <fmt/core.h>

#include "base/errors.hpp"
#include "base/system_call.hpp"

namespace syntick {

PcapWriter::PcapWriter(const std::string& path, uint32_t snapshot_length) : path_(path) {
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> handle(
      pcap_open_dead(DLT_RAW, static_cast<int>(snapshot_length)), pcap_close);
  if (!handle) throw std::bad_alloc();
  const mode_t previous_mask = umask(S_IRWXG | S_IRWXO);
  pcap_dumper_t* dumper = pcap_dump_open(handle.get(), path.c_str());
  umask(previous_mask);
  if (dumper == nullptr) throw InputError(fmt::format("cannot write {}", pcap_geterr(handle.get())));
  dumper_.reset(dumper, pcap_dump_close);
}

void PcapWriter::write_packet(int64_t unix_time_us, std::span<const uint8_t> bytes, uint32_t original_size) {
  const pcap_pkthdr header{{unix_time_us / 1'000'000, unix_time_us % 1'000'000},
                           static_cast<uint32_t>(bytes.size()),
                           original_size};
  pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, bytes.data());
}

void PcapWriter::flush_packets() {
  const bool has_failed =
      pcap_dump_flush(dumper_.get()) != 0 || std::ferror(pcap_dump_file(dumper_.get())) != 0;
  check_system_call(has_failed ? -1 : 0, "cannot write {}", path_);
}

}  // namespace syntick
