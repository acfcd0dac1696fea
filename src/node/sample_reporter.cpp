#include "node/sample_reporter.hpp"

#include <algorithm>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <utility>

#include "base/clock.hpp"
#include "packet/parse.hpp"

namespace syntick {
namespace {

// The IP header, and that of TCP or UDP. No byte of a payload leaves the node.
uint32_t measure_headers(const uint8_t* data, uint32_t size, const IpHeader& header) {
  constexpr uint8_t kUdpProtocolNumber = 17;
  const uint32_t offset = header.header_size;
  if (header.fragment_offset != 0) return offset;
  if (header.protocol == kUdpProtocolNumber) return offset + 8;
  if (header.protocol != kProtocolTcp || offset + kTcpHeaderSize > size) return offset;
  return offset + std::max(kTcpHeaderSize, (data[offset + 12] >> 4) * 4U);
}

std::optional<PacketSample> read_record(SampleRecord& record, uint64_t index, const ServiceSet& services,
                                        int64_t clock_offset_ns) {
  // The comparisons order the reads between them, and a writer that overtakes this changes the tag.
  if (!record.tag.compare_and_swap(index + 1, index + 1)) return std::nullopt;
  PacketSample sample{};
  sample.unix_time_us = (static_cast<int64_t>(record.monotonic_ns.load()) + clock_offset_ns) / 1000;
  sample.weight = std::max(record.weight.load(), 1U);
  const uint32_t size = std::min(record.size.load(), SampleRecord::kMaxSize);
  for (size_t offset = 0; offset < std::size(record.words); ++offset)
    store_raw(sample.bytes + 8 * offset, record.words[offset].load());
  IpHeader header;
  if (!record.tag.compare_and_swap(index + 1, index + 1) ||
      parse_ip_header(sample.bytes, sample.bytes + size, header) != ParseStatus::kOk ||
      !services.contains_address(header.destination))
    return std::nullopt;
  sample.packet_size = header.total_size;
  sample.header_size = std::min({measure_headers(sample.bytes, size, header), size, header.total_size});
  std::fill(sample.bytes + sample.header_size, std::end(sample.bytes), 0);
  return sample;
}

}  // namespace

std::string encode_samples(const SampleBatch& batch) {
  std::string text(reinterpret_cast<const char*>(&batch.next_index), sizeof(batch.next_index));
  for (const PacketSample& sample : batch.samples)
    text.append(reinterpret_cast<const char*>(&sample), sizeof(sample));
  return text;
}

SampleBatch decode_samples(std::string_view text) {
  SampleBatch batch;
  if (text.size() % sizeof(PacketSample) != sizeof(batch.next_index))
    throw std::runtime_error("the samples have an unknown format");
  std::memcpy(&batch.next_index, text.data(), sizeof(batch.next_index));
  for (text.remove_prefix(sizeof(batch.next_index)); !text.empty();
       text.remove_prefix(sizeof(PacketSample))) {
    PacketSample& sample = batch.samples.emplace_back();
    std::memcpy(&sample, text.data(), sizeof(sample));
    sample.header_size = std::min<uint64_t>(sample.header_size, sizeof(sample.bytes));
  }
  return batch;
}

void SampleReporter::update_interval(int64_t monotonic_ms) {
  if (monotonic_ms < next_update_ms_) return;
  next_update_ms_ = monotonic_ms + kUpdateIntervalMs;
  const uint64_t index = ring_->next_index.load();
  const uint64_t count = index - std::exchange(update_index_, index);
  ring_->budget_end_index.store(index + kRecordsPerUpdate);
  if (count < kRecordsPerUpdate / 2)
    ring_->interval.store(
        static_cast<uint32_t>(ring_->interval.load() * (count + 1) * 4 / (3 * kRecordsPerUpdate)));
}

SampleBatch SampleReporter::read_samples(uint64_t first_index) const {
  SampleBatch batch{.next_index = ring_->next_index.load()};
  const uint64_t oldest_index =
      batch.next_index - std::min<uint64_t>(batch.next_index, SampleRing::kRecordCount);
  if (first_index > batch.next_index) first_index = 0;
  const int64_t clock_offset_ns = read_clock_ns(CLOCK_REALTIME) - get_monotonic_ns();
  for (uint64_t index = std::max(first_index, oldest_index); index < batch.next_index; ++index) {
    if (const auto sample = read_record(ring_->get_record(index), index, *services_, clock_offset_ns))
      batch.samples.push_back(*sample);
  }
  return batch;
}

}  // namespace syntick
