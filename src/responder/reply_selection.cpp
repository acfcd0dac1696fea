#include "responder/reply_selection.hpp"

#include "responder/byte_masks.hpp"

namespace syntick {
namespace {

// A reply has its SYN's identity at fixed offsets, whatever IP header the SYN had. The attacker mixes the
// address families, so nothing here branches on them.
class ReplyView {
 public:
  SYNTICK_INLINE explicit ReplyView(const uint8_t* data) : data_(data), ipv6_mask_(0 - (data[0] >> 5 & 1U)) {}

  SYNTICK_INLINE Address get_client() const {
    const Address ipv4 = Address::load_ipv4(data_ + 16);
    Address client = Address::load_ipv6(data_ + 24);
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index)
      client.words[index] = (client.words[index] & ipv6_mask_) | (ipv4.words[index] & ~ipv6_mask_);
    return client;
  }
  SYNTICK_INLINE uint32_t load_tcp_word(uint32_t index) const {
    return load_raw<uint32_t>(data_ + kIpv4HeaderSize + ((kIpv6HeaderSize - kIpv4HeaderSize) & ipv6_mask_) +
                              4 * index);
  }

 private:
  const uint8_t* data_;
  uint32_t ipv6_mask_;
};

struct IndexList {
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;
};

// Two passes, so that the cache misses overlap.
void classify_sources(ProvenSources& sources, const IndexList& syns, const BatchResult& result,
                      uint64_t now_ns, IndexList (&classes)[kSourceClassCount]) {
  uint64_t hashes[kMaxBatchSize];
  for (uint32_t position = 0; position < syns.count; ++position) {
    hashes[position] = sources.hash_source(ReplyView(result.replies[syns.indexes[position]]).get_client());
    __builtin_prefetch(sources.find_bucket(hashes[position]), 0, 2);
  }
  for (uint32_t position = 0; position < syns.count; ++position) {
    const uint16_t index = syns.indexes[position];
    const SourceClass source_class =
        sources.classify_syn(ReplyView(result.replies[index]).get_client(), hashes[position], now_ns);
    IndexList& list = classes[static_cast<size_t>(source_class)];
    list.indexes[list.count++] = index;
  }
}

// Returns how many of `syns` stay answered.
uint32_t select_in_class(ReplyShares& shares, QueueShedState& queue, const Selection selection,
                         uint64_t now_ns, const IndexList& syns, BatchResult& result) {
  // A pass of its own, so that the hashes do not wait for stores whose addresses depend on earlier hashes.
  uint32_t draws[kMaxBatchSize];
  const uint32_t syn_count = syns.count;
  for (uint32_t position = 0; position < syn_count; ++position) {
    const ReplyView reply(result.replies[syns.indexes[position]]);
    draws[position] =
        shares.draw_syn(queue, selection, reply.get_client(), reply.load_tcp_word(0), reply.load_tcp_word(2));
  }
  uint16_t selected[kMaxBatchSize];
  uint16_t unselected[kMaxBatchSize];
  uint32_t selected_count = 0;
  uint32_t unselected_count = 0;
  for (uint32_t position = 0; position < syn_count; ++position) {
    const uint16_t index = syns.indexes[position];
    const uint32_t draw = draws[position];
    result.outcomes[index] = Outcome::kShed;
    selected[selected_count] = unselected[unselected_count] = index;
    selected_count += draw < selection.share;
    unselected_count += draw - selection.share < selection.max_share - selection.share;
  }
  selected_count = shares.admit_selected_syns(queue, selection, syns.count, selected_count, now_ns);
  unselected_count = shares.admit_unselected_syns(queue, selection, unselected_count, now_ns);
  for (const auto indexes : {std::span(selected, selected_count), std::span(unselected, unselected_count)}) {
    for (const uint16_t index : indexes) result.outcomes[index] = Outcome::kSynAnswered;
  }
  return selected_count + unselected_count;
}

}  // namespace

void select_replies(FilterState& state, QueueShedState& queue, uint32_t queue_share, uint64_t now_ns,
                    uint32_t packet_count, BatchResult& result) {
  IndexList syns;
  uint32_t syn_count = 0;
  visit_outcomes(result.outcomes, packet_count, Outcome::kSynAnswered,
                 [&](uint32_t index) { syns.indexes[syn_count++] = static_cast<uint16_t>(index); });
  syns.count = syn_count;
  uint32_t reply_count = 0;
  const auto select_syns = [&](SourceClass source_class, const IndexList& list) {
    const Selection selection = state.shares.get_selection(source_class, queue_share, now_ns);
    reply_count += select_in_class(state.shares, queue, selection, now_ns, list, result);
  };
  if (state.shares.should_classify_sources(queue, queue_share)) {
    IndexList classes[kSourceClassCount];
    classify_sources(state.sources, syns, result, now_ns, classes);
    for (uint32_t index = 0; index < kSourceClassCount; ++index)
      select_syns(static_cast<SourceClass>(index), classes[index]);
  } else {
    select_syns(SourceClass::kUnproven, syns);
  }
  result.shed_count += syn_count - reply_count;
  result.reply_count = reply_count;
}

}  // namespace syntick
