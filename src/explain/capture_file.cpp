#include "explain/capture_file.hpp"

#include <fmt/core.h>
#include <pcap/pcap.h>

#include <cerrno>
#include <cstring>
#include <tuple>

#include "base/errors.hpp"
#include "explain/pcapng_file.hpp"

namespace syntick {
namespace {

constexpr int kPcapngFirstByte = 0x0a;
constexpr int kGzipFirstByte = 0x1f;

class PcapFile final : public CaptureFile {
 public:
  // NOLINTBEGIN(clang-analyzer-unix.Stream): pcap_close closes the stream
  explicit PcapFile(FileStream stream) {
    char error[PCAP_ERRBUF_SIZE];
    capture_.reset(pcap_fopen_offline(stream.get(), error));
    if (!capture_) throw InputError(error);
    std::ignore = stream.release();
  }
  // NOLINTEND(clang-analyzer-unix.Stream)

  std::optional<CapturedFrame> read_frame() override {
    pcap_pkthdr* header = nullptr;
    const uint8_t* data = nullptr;
    const int status = pcap_next_ex(capture_.get(), &header, &data);
    if (status == PCAP_ERROR_BREAK) return std::nullopt;
    if (status != 1) throw InputError(pcap_geterr(capture_.get()));
    return CapturedFrame{.link_type = pcap_datalink(capture_.get()),
                         .unix_time_us = int64_t{static_cast<uint32_t>(header->ts.tv_sec)} * 1'000'000 +
                                         static_cast<uint32_t>(header->ts.tv_usec),
                         .bytes = {data, header->caplen},
                         .original_size = header->len};
  }

 private:
  std::unique_ptr<pcap_t, decltype(&pcap_close)> capture_{nullptr, pcap_close};
};

}  // namespace

std::unique_ptr<CaptureFile> open_capture_file(const std::string& path) try {
  FileStream stream(path == "-" ? stdin : std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!stream) throw InputError(std::strerror(errno));
  const int first_byte = std::fgetc(stream.get());
  if (first_byte == EOF) throw InputError("it is empty or not a readable file");
  std::ignore = std::ungetc(first_byte, stream.get());
  if (first_byte == kGzipFirstByte) throw InputError("it is compressed; pipe it from zcat, and pass -");
  if (first_byte == kPcapngFirstByte) return std::make_unique<PcapngFile>(std::move(stream));
  return std::make_unique<PcapFile>(std::move(stream));
} catch (const InputError& error) {
  throw InputError(fmt::format("cannot read {} as a pcap or pcapng file: {}", path, error.what()));
}

}  // namespace syntick
