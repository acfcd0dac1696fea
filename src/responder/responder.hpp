// Classifies batches of packets and answers their SYNs. Filters and servers run the same code.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "cookie/cookie.hpp"
#include "responder/lanes/kernels.hpp"
#include "responder/outcome.hpp"

namespace syntick {

inline constexpr uint32_t kMaxBatchSize = 512;

enum class InstructionSet : uint8_t { kScalar, kAvx2, kAvx512 };

// Those that this CPU supports, fastest last.
std::vector<InstructionSet> get_supported_instruction_sets();
std::string_view get_name(InstructionSet instruction_set);

// The arrays are indexed like the batch. Replies are valid where the outcome is kSynAnswered.
struct BatchResult {
  alignas(64) uint8_t replies[kMaxBatchSize][kMaxReplySize];
  uint8_t reply_sizes[kMaxBatchSize];
  Outcome outcomes[kMaxBatchSize];
  // 0 unless the packet has a TCP header and a service's address.
  uint8_t tcp_flags[kMaxBatchSize];
  uint8_t service_indexes[kMaxBatchSize];  // as ServiceMatch::index, for those packets
  uint8_t probe_flags[kMaxBatchSize];      // 1 if has_probe_window(), for those packets
  uint8_t known_flags[kMaxBatchSize];  // for answered SYNs, after look_up_known_syns(): 1 if it may be known
  uint32_t reply_count;
  // Ascending indexes of the packets that were neither answered nor shed; few during a SYN flood.
  uint16_t other_indexes[kMaxBatchSize];
  uint32_t other_count;
  uint32_t shed_count;

  PacketView get_reply(uint32_t index) const { return {replies[index], reply_sizes[index]}; }
  // Derives the counts and `other_indexes` from `outcomes`.
  void count_outcomes(uint32_t packet_count);
  // Sheds the answered SYNs after the first `max_reply_count`.
  void limit_replies(uint32_t packet_count, uint32_t max_reply_count);
};

// Of the segments whose flags could complete a handshake.
struct CompletionCounts {
  uint32_t valid = 0;
  uint32_t invalid = 0;
  uint16_t valid_indexes[kMaxBatchSize];
};

class Responder {
 public:
  explicit Responder(const ServiceSet& services,
                     InstructionSet instruction_set = get_supported_instruction_sets().back());

  // Takes up to kMaxBatchSize packets and answers at most `reply_budget` SYNs; the others are kShed.
  // kPacketReadSize bytes must be readable at each packet.
  void process_batch(std::span<const PacketView> packets, const LiveKeys& keys, uint32_t reply_budget,
                     BatchResult& result) const;
  // Has no budget, and may overwrite a SYN with its reply, whose size then has kInPlaceFlag. Keeps the SYNs
  // that have a probe flag or a known flag. kPacketReadSize bytes must be writable at each packet.
  void process_in_place(std::span<const PacketView> packets, const LiveKeys& keys, BatchResult& result) const;

  // Processes the packets at `indexes` of a batch, without a budget. The counts of `result` stay valid only
  // if these are kShed SYNs.
  void answer_syns(std::span<const PacketView> packets, const LiveKeys& keys,
                   std::span<const uint16_t> indexes, BatchResult& result) const;

  // Does nothing without vector lanes.
  void screen_packets(const ScreeningJob& job) const {
    if (kernels_ != nullptr) kernels_->screen_packets(job);
  }

  // Validates the kSegment packets of a batch that process_batch() has classified.
  CompletionCounts count_completions(std::span<const PacketView> packets, const BatchResult& result,
                                     const LiveKeys& keys) const;

  // True if `segment` would validate with its sequence number lowered by any offset in
  // [first_offset, last_offset]. Costs keys.count hashes for each offset, on vector lanes.
  bool search_cookie(const LiveKeys& keys, const Segment& segment, int32_t first_offset,
                     int32_t last_offset) const;

  const ServiceSet& get_services() const { return services_; }
  void set_services(const ServiceSet& services) { services_ = services; }
  // For packets that do not lie back to back: vector code then prefetches from `queue`, and not the bytes
  // that follow the batch. `queue` must outlive the responder.
  void set_prefetch_queue(PrefetchQueue* queue) { prefetch_queue_ = queue; }
  // Makes results include `known_flags`. Both tables must outlive the responder.
  void look_up_known_syns(const KnownSynLookup& lookup) { known_syns_ = lookup; }
  InstructionSet get_instruction_set() const { return instruction_set_; }

 private:
  void process_range(std::span<const PacketView> packets, uint32_t first, uint32_t end, const LiveKeys& keys,
                     bool is_shedding, BatchResult& result, bool is_in_place = false) const;
  Outcome process_packet(PacketView packet, const LiveKeys& keys, bool is_shedding, uint32_t index,
                         BatchResult& result) const;

  ServiceSet services_;
  InstructionSet instruction_set_;
  const LaneKernels* kernels_;  // nullptr for kScalar
  PrefetchQueue* prefetch_queue_ = nullptr;
  KnownSynLookup known_syns_;
};

}  // namespace syntick
