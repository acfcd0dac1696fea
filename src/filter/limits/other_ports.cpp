#include "filter/limits/other_ports.hpp"

#include <cstring>

#include "cookie/cookie.hpp"
#include "filter/limits/secret_hash.hpp"
#include "responder/byte_masks.hpp"
#include "responder/classify.hpp"

namespace syntick {
namespace {

// A port whose packet count has n bits may run its class into a debt of kPriorityCount - n steps.
constexpr uint64_t kPriorityCount = 17;
constexpr uint64_t kStepNs = 5 * kMillisecondNs;
constexpr uint64_t kMinStepSize = 4;  // in packets

struct PortPacket {
  uint64_t flow_hash;
  uint16_t index;
  uint16_t port;
  bool has_syn;
};

// One batch's use of a shared bucket, in packets.
class Budget {
 public:
  Budget() = default;
  Budget(const TokenBucket& bucket, uint64_t rate, uint64_t now_ns)
      : rate_(rate),
        step_size_(std::max(rate * kStepNs / kSecondNs, kMinStepSize)),
        debt_((bucket.get_debt_ns(now_ns) * rate + kSecondNs - 1) / kSecondNs) {
    update_count_limit();
  }

  // For a packet whose port has had `packet_count` in this period.
  SYNTICK_INLINE bool has_credit(uint32_t packet_count) const { return packet_count < count_limit_; }
  void use_credit() {
    ++used_count_;
    update_count_limit();
  }
  void charge_bucket(TokenBucket& bucket, uint64_t now_ns) const {
    if (used_count_ != 0) bucket.add_debt((used_count_ * kSecondNs + rate_ - 1) / rate_, now_ns);
  }

 private:
  void update_count_limit() {
    const uint64_t step_count = (debt_ + used_count_) / step_size_;
    count_limit_ = step_count < kPriorityCount ? 1U << (kPriorityCount - 1 - step_count) : 0;
  }

  uint32_t count_limit_ = 0;
  uint64_t rate_ = 1;
  uint64_t step_size_ = 0;
  uint64_t debt_ = 0;
  uint64_t used_count_ = 0;
};

// Leaves the flow zero unless the packet has a TCP header and a service's address.
[[gnu::noinline]] Segment read_general_headers(PacketView packet, const ServiceSet& services) {
  Segment segment;
  classify_headers(packet.data, packet.data + packet.size, services, segment);
  return segment;
}

SYNTICK_INLINE uint64_t hash_flow_secretly(const KeyedHash& hash, const Flow& flow) {
  const uint32_t* source = flow.source.words;
  const uint64_t prefix = join_words(source[0] ^ source[2], source[1] ^ flow.destination.words[3]);
  return hash_secretly(hash, join_words(source[3], uint32_t{flow.source_port} << 16 | flow.destination_port),
                       prefix);
}

// Returns whether the flow was there.
SYNTICK_INLINE bool insert_flow(OtherPortState::FlowGroup& group, uint64_t flow_hash, uint16_t fingerprint) {
  SharedWord<uint16_t>& seen = group.seen[(flow_hash >> 32 & 0xffff) * std::size(group.seen) >> 16];
  const bool is_present = std::min(seen.load() ^ fingerprint, group.passed.load() ^ fingerprint) == 0;
  seen.store(fingerprint);
  return is_present;
}

}  // namespace

void OtherPortLimiter::limit_packets(std::span<const PacketView> packets, const ServiceSet& services,
                                     const OtherPortSettings& settings, OtherPortState& state,
                                     uint64_t now_ns, BatchResult& result) {
  const auto get_group = [&](uint64_t flow_hash) -> auto& {
    return state.flows[flow_hash % OtherPortState::kFlowGroupCount];
  };
  const KeyedHash hash = state.hash;
  PortPacket selected[kMaxBatchSize];
  uint32_t selected_count = 0;
  const auto select_packet = [&](uint32_t index, const Flow& flow,
                                 uint8_t flags) __attribute__((always_inline)) {
    // The responder has found no service, and the only one whose address can match.
    if (!services.has_address_at(result.service_indexes[index], flow.destination) ||
        settings.unlimited_ports[flow.destination_port])
      return;
    const uint64_t flow_hash = hash_flow_secretly(hash, flow);
    __builtin_prefetch(&get_group(flow_hash), 0, 2);
    selected[selected_count++] = {flow_hash, static_cast<uint16_t>(index), flow.destination_port,
                                  (flags & kSyn) != 0};
  };
  visit_outcomes(result.outcomes, static_cast<uint32_t>(packets.size()), Outcome::kOtherTraffic,
                 [&](uint32_t index) {
                   const uint8_t* data = packets[index].data;
                   if (data[0] == 0x45 && data[9] == kProtocolTcp) {  // a later fragment is kFragment
                     const uint8_t* tcp = data + kIpv4HeaderSize;
                     select_packet(index,
                                   {Address::load_ipv4(data + 12), Address::load_ipv4(data + 16),
                                    load_be16(tcp), load_be16(tcp + 2)},
                                   tcp[13]);
                   } else if (data[0] >> 4 == 6 && data[6] == kProtocolTcp) {
                     const uint8_t* tcp = data + kIpv6HeaderSize;
                     select_packet(index,
                                   {Address::load_ipv6(data + 8), Address::load_ipv6(data + 24),
                                    load_be16(tcp), load_be16(tcp + 2)},
                                   tcp[13]);
                   } else {
                     const Segment segment = read_general_headers(packets[index], services);
                     if (!services.contains(segment.flow.destination, segment.flow.destination_port))
                       select_packet(index, segment.flow, segment.flags);
                   }
                 });
  if (selected_count == 0) return;

  if (now_ns >> kPeriodNsShift != period_) {
    period_ = now_ns >> kPeriodNsShift;
    std::memset(packet_counts_, 0, sizeof(packet_counts_));
  }
  Budget total(state.total_budget, settings.rate, now_ns);
  Budget budgets[kPortClassCount];
  for (uint32_t index = 0; index < kPortClassCount; ++index)
    budgets[index] = {state.class_budgets[index], settings.rate / kPortClassCount, now_ns};
  for (const PortPacket& packet : std::span(selected, selected_count)) {
    OtherPortState::FlowGroup& group = get_group(packet.flow_hash);
    const auto fingerprint = static_cast<uint16_t>(std::max<uint64_t>(packet.flow_hash >> 48, 1));
    const bool is_repeat = insert_flow(group, packet.flow_hash, fingerprint);
    const uint32_t class_index = 2 * is_repeat + packet.has_syn;
    uint16_t& packet_count = packet_counts_[class_index][packet.port];
    const bool is_guaranteed = budgets[class_index].has_credit(packet_count);
    packet_count += packet_count != UINT16_MAX;
    if (!is_guaranteed && !total.has_credit(0)) {
      result.outcomes[packet.index] = Outcome::kOtherPortLimited;
      continue;
    }
    if (is_guaranteed) budgets[class_index].use_credit();
    total.use_credit();
    if (is_repeat) group.passed.store(fingerprint);
  }
  total.charge_bucket(state.total_budget, now_ns);
  for (uint32_t index = 0; index < kPortClassCount; ++index)
    budgets[index].charge_bucket(state.class_budgets[index], now_ns);
}

}  // namespace syntick
