#include "responder/syn_selection.hpp"

#include <utility>

#include "probe/format.hpp"
#include "responder/byte_masks.hpp"
#include "responder/classify.hpp"
#include "responder/screening_job.hpp"

namespace syntick {
namespace {

struct IndexList {
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;

  // Returns how many it has appended.
  uint32_t append_matches(const ScreeningJob& job, Screening screening) {
    uint32_t end = count;  // in a register
    visit_outcomes(job.screenings, job.count, screening,
                   [&](uint32_t index) { indexes[end++] = static_cast<uint16_t>(index); });
    return end - std::exchange(count, end);
  }
  std::span<const uint16_t> get_indexes() const { return {indexes, count}; }
};

}  // namespace

void process_selected_packets(const Responder& responder, std::span<const PacketView> packets,
                              const PacketMask* refused, const LiveKeys& keys, FilterState& state,
                              QueueShedState& queue, uint64_t now_ns, BatchResult& result) {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  ReplyShares& shares = state.shares;
  Screening screenings[kMaxBatchSize]{};
  uint32_t source_hashes[kMaxBatchSize];
  const ScreeningJob job{
      .packets = packets.data(),
      .count = packet_count,
      .services = &responder.get_services(),
      .sources = &state.sources,
      .shares = &shares,
      .selection = shares.get_selection(queue, SourceClass::kUnproven, now_ns),
      .first_salt = std::exchange(queue.random_counter, queue.random_counter + packet_count),
      .should_classify_sources = shares.should_classify_sources(queue),
      .service_indexes = result.service_indexes,
      .probe_flags = result.probe_flags,
      .screenings = screenings,
      .source_hashes = source_hashes};
  responder.screen_packets(job);
  std::fill_n(result.outcomes, packet_count, Outcome::kShed);
  std::fill_n(result.tcp_flags, packet_count, kSyn);

  uint32_t refused_count = 0;  // of the screened SYNs
  if (refused != nullptr) {
    refused->visit_packets([&](uint32_t index) {
      if (screenings[index] == Screening::kUnscreened) return;
      screenings[index] = Screening::kShed;
      ++refused_count;
    });
  }

  // Their buckets load while the other SYNs are decided.
  IndexList candidates;
  candidates.append_matches(job, Screening::kMaybeProven);
  for (const uint16_t index : candidates.get_indexes())
    __builtin_prefetch(state.sources.find_bucket(source_hashes[index]), 0, 2);

  IndexList unscreened;
  unscreened.append_matches(job, Screening::kUnscreened);
  IndexList kept;
  kept.count = shares.admit_selected_syns(queue, job.selection,
                                          packet_count - refused_count - candidates.count - unscreened.count,
                                          kept.append_matches(job, Screening::kSelected), now_ns);
  const uint32_t selected_end = kept.count;
  const uint32_t unselected_count = kept.append_matches(job, Screening::kUnselected);
  kept.count -=
      unselected_count - shares.admit_unselected_syns(queue, job.selection, unselected_count, now_ns);
  const uint32_t screened_end = kept.count;

  // Of the SYNs that are admitted one by one.
  IndexList charged;
  SynCharge charges[kMaxBatchSize];
  const auto admit_syn = [&](uint16_t index, const Flow& flow, uint32_t sequence) {
    if (!state.admit_syn(queue, flow, sequence, now_ns)) return false;
    charges[charged.count] = queue.last_charge;
    charged.indexes[charged.count++] = index;
    return true;
  };
  for (const uint16_t index : unscreened.get_indexes()) {
    const PacketView packet = packets[index];
    if (Segment syn; classify_headers(packet.data, packet.data + packet.size, *job.services, syn) ==
                     Outcome::kSynAnswered) {
      result.service_indexes[index] =
          job.services->find_service(syn.flow.destination, syn.flow.destination_port).index;
      result.probe_flags[index] = has_probe_window(syn.window) ? 1 : 0;
      if ((refused != nullptr && refused->has_packet(index)) || !admit_syn(index, syn.flow, syn.sequence))
        continue;
    }
    kept.indexes[kept.count++] = index;
  }
  for (const uint16_t index : candidates.get_indexes()) {
    const auto [flow, sequence] = load_plain_syn(packets[index].data);
    if (admit_syn(index, flow, sequence)) kept.indexes[kept.count++] = index;
  }
  responder.answer_syns(packets, keys, kept.get_indexes(), result);
  result.count_outcomes(packet_count);

  if (!shares.has_cap()) return;
  const auto refund_syn = [&](uint16_t index, const SynCharge& charge) {
    if (result.outcomes[index] != Outcome::kSynAnswered) shares.refund_syn(queue, charge);
  };
  for (uint32_t position = 0; position < screened_end; ++position) {
    const ReplyPriority priority =
        position < selected_end ? ReplyPriority::kUnproven : ReplyPriority::kUnselected;
    refund_syn(kept.indexes[position], {job.selection.share, SourceClass::kUnproven, priority});
  }
  for (uint32_t position = 0; position < charged.count; ++position)
    refund_syn(charged.indexes[position], charges[position]);
}

}  // namespace syntick
