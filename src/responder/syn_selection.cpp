#include "responder/syn_selection.hpp"

#include "probe/format.hpp"
#include "responder/classify.hpp"

namespace syntick {
namespace {

struct IndexList {
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;

  void append_index(uint32_t index) { indexes[count++] = static_cast<uint16_t>(index); }
  std::span<const uint16_t> get_indexes() const { return {indexes, count}; }
};

// Matches the SYNs of one address family that have a minimal IP header and go to one endpoint. The attacker
// mixes the families, so the offsets are data instead of branches.
struct SynPattern {
  struct Field {
    uint64_t mask;
    uint64_t bits;
    uint64_t offset;

    SYNTICK_INLINE uint64_t load_bits(const uint8_t* packet) const {
      return load_raw<uint64_t>(packet + offset) & mask;
    }
  };

  // The version, header size, fragment and protocol; the destination's halves; the port; the flags.
  Field fields[5];
  Field source;  // with `bits` added, ProvenSources::get_source_key()
  uint32_t tcp_offset;
  uint32_t min_size = ~0U;  // nothing matches before learn_syn()
  uint8_t service_index = 0;

  SYNTICK_INLINE bool matches(PacketView packet) const {
    uint64_t difference = 0;
    SYNTICK_UNROLL
    for (const Field& field : fields) difference |= field.load_bits(packet.data) ^ field.bits;
    return difference == 0 && packet.size >= min_size;
  }

  void learn_syn(const uint8_t* packet, uint8_t service) {
    for (Field& field : fields) field.bits = field.load_bits(packet);
    min_size = tcp_offset + kTcpHeaderSize;
    service_index = service;
  }
};

// `mask` is big-endian.
constexpr SynPattern::Field make_field(uint32_t offset, uint64_t mask, uint64_t bits = 0) {
  return {__builtin_bswap64(mask), __builtin_bswap64(bits), offset};
}

constexpr uint64_t kFlagsMask = uint64_t{kSyn | kAck | kRst | kFin} << 56;
constexpr SynPattern kIpv4Pattern{
    .fields = {make_field(0, 0xff00'0000'0000'3fff), make_field(9, 0xffUL << 56), make_field(16, ~0UL << 32),
               make_field(22, 0xffffUL << 48), make_field(33, kFlagsMask)},
    .source = make_field(12, ~0UL << 32, ~0U),
    .tcp_offset = kIpv4HeaderSize};
constexpr SynPattern kIpv6Pattern{
    .fields = {make_field(0, 0xf000'0000'0000'ff00), make_field(24, ~0UL), make_field(32, ~0UL),
               make_field(42, 0xffffUL << 48), make_field(53, kFlagsMask)},
    .source = make_field(8, ~0UL << 16),
    .tcp_offset = kIpv6HeaderSize};

// Each step is a pass of its own, so that the cache misses of the lookups overlap.
class BatchSelector {
 public:
  BatchSelector(FilterState& state, QueueShedState& queue, uint64_t now_ns)
      : state_(state), queue_(queue), now_ns_(now_ns) {}

  // Completes `result` for the packets that are not returned.
  std::span<const uint16_t> select_packets(std::span<const PacketView> packets, const ServiceSet& services,
                                           BatchResult& result) {
    find_syns(packets, services, result);
    if (state_.shares.should_classify_sources(queue_)) select_proven_syns();
    select_unproven_syns();
    return kept_.get_indexes();
  }

 private:
  void find_syns(std::span<const PacketView> packets, const ServiceSet& services, BatchResult& result) {
    std::fill_n(result.outcomes, packets.size(), Outcome::kShed);
    std::fill_n(result.tcp_flags, packets.size(), kSyn);
    SynPattern patterns[] = {kIpv4Pattern, kIpv6Pattern};
    uint32_t syn_count = 0;  // in a register
    for (uint32_t index = 0; index < packets.size(); ++index) {
      const PacketView packet = packets[index];
      SynPattern& pattern = patterns[packet.data[0] >> 5 & 1];
      uint32_t tcp_offset = pattern.tcp_offset;
      result.service_indexes[index] = pattern.service_index;
      if (!pattern.matches(packet)) [[unlikely]] {
        tcp_offset = classify_packet_headers(packet, services, pattern, result.service_indexes[index]);
        if (tcp_offset == 0) {
          kept_.append_index(index);
          continue;
        }
      }
      source_keys_[index] = pattern.source.load_bits(packet.data) | pattern.source.bits;
      identities_[index] = load_raw<uint64_t>(packet.data + tcp_offset);
      result.probe_flags[index] = has_probe_window(load_be16(packet.data + tcp_offset + 14)) ? 1 : 0;
      syns_.indexes[syn_count++] = static_cast<uint16_t>(index);
    }
    syns_.count = syn_count;
    const KeyedHash hash = state_.sources.hash;
    for (const uint16_t index : syns_.get_indexes()) {
      source_hashes_[index] = hash.hash_word(source_keys_[index]);
      __builtin_prefetch(&state_.sources.get_summary(source_hashes_[index]));
    }
  }

  // Returns the offset of the TCP header of a SYN for a service, and otherwise 0.
  __attribute__((noinline)) static uint32_t classify_packet_headers(PacketView packet,
                                                                    const ServiceSet& services,
                                                                    SynPattern& pattern,
                                                                    uint8_t& service_index) {
    Segment syn;
    if (classify_headers(packet.data, packet.data + packet.size, services, syn) != Outcome::kSynAnswered)
      return 0;
    service_index = services.find_service(syn.flow.destination, syn.flow.destination_port).index;
    if (syn.tcp_offset == pattern.tcp_offset) pattern.learn_syn(packet.data, service_index);
    return syn.tcp_offset;
  }

  // Leaves the others in `syns_`.
  void select_proven_syns() {
    ProvenSources& sources = state_.sources;
    uint16_t candidates[kMaxBatchSize];
    uint32_t candidate_count = 0;
    uint32_t unproven_count = 0;
    for (const uint16_t index : syns_.get_indexes()) {
      const uint32_t is_candidate = static_cast<uint32_t>(sources.may_have_source(source_hashes_[index])) |
                                    static_cast<uint32_t>(sources.has_network(source_keys_[index]));
      candidates[candidate_count] = syns_.indexes[unproven_count] = index;
      candidate_count += is_candidate;
      unproven_count += is_candidate ^ 1;
    }
    syns_.count = unproven_count;
    for (const uint16_t index : std::span(candidates, candidate_count))
      __builtin_prefetch(sources.find_bucket(source_hashes_[index]), 0, 2);
    for (const uint16_t index : std::span(candidates, candidate_count)) {
      const SourceClass source_class =
          sources.classify_syn(source_keys_[index], source_hashes_[index], now_ns_);
      if (source_class == SourceClass::kUnproven) {
        syns_.append_index(index);
      } else if (state_.shares.admit_syn(queue_, source_hashes_[index] ^ identities_[index], source_class,
                                         now_ns_)) {
        kept_.append_index(index);
      }
    }
  }

  void select_unproven_syns() {
    ReplyShares& shares = state_.shares;
    const Selection selection = shares.get_selection(queue_, SourceClass::kUnproven, now_ns_);
    uint16_t* const selected = kept_.indexes + kept_.count;
    uint16_t unselected[kMaxBatchSize];
    uint32_t selected_count = 0;
    uint32_t unselected_count = 0;
    for (const uint16_t index : syns_.get_indexes()) {
      const uint32_t draw = shares.draw_syn(queue_, selection, source_hashes_[index] ^ identities_[index]);
      selected[selected_count] = unselected[unselected_count] = index;
      selected_count += draw < selection.share;
      unselected_count += draw - selection.share < selection.max_share - selection.share;
    }
    kept_.count += shares.admit_selected_syns(queue_, selection, syns_.count, selected_count, now_ns_);
    unselected_count = shares.admit_unselected_syns(queue_, selection, unselected_count, now_ns_);
    for (const uint16_t index : std::span(unselected, unselected_count)) kept_.append_index(index);
  }

  FilterState& state_;
  QueueShedState& queue_;
  uint64_t now_ns_;
  IndexList syns_;  // that are still undecided
  IndexList kept_;
  // Indexed like the batch, and set for SYNs.
  uint64_t source_keys_[kMaxBatchSize];
  uint64_t source_hashes_[kMaxBatchSize];
  uint64_t identities_[kMaxBatchSize];  // the ports and the sequence number
};

}  // namespace

void process_selected_packets(const Responder& responder, std::span<const PacketView> packets,
                              const LiveKeys& keys, FilterState& state, QueueShedState& queue,
                              uint64_t now_ns, BatchResult& result) {
  BatchSelector selector(state, queue, now_ns);
  responder.answer_syns(packets, keys, selector.select_packets(packets, responder.get_services(), result),
                        result);
  result.count_outcomes(static_cast<uint32_t>(packets.size()));
}

}  // namespace syntick
