// The firewall's verdicts on recent reconstructed SYNs, and the two programs that observe them.
#pragma once

#include "bpf/map_layout.hpp"
#include "packet/ethernet.hpp"
#include "server/bpf/context.hpp"
#include "server/bpf/firewall_abi.hpp"

namespace syntick::server {

enum class SynVerdict : uint8_t {
  kUnknown,
  // One packet is taking the handshake through the state machine, and other completions wait for it.
  kPending,
  kAccepted,
  kProxied,  // SYNPROXY answered with a SYN-ACK
  // No packet is.
  kAcceptedEarlier,
  kDropped,
  kRejected,  // netfilter answered with an RST or an ICMP error
};

// Direct-mapped. An entry has 40 bits of fingerprint, 21 of time in ticks and 3 of SynVerdict.
struct SynVerdictTable {
  uint64_t entries[1 << 16];
};

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, SynVerdictTable, 1> syn_verdicts{};
SYNTICK_BPF_PERSISTENT(syn_verdicts);
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, kSentinelKindCount> sentinel_ports{};
// Nonzero while one of this CPU's reconstructed SYNs may be in netfilter.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint32_t, 1> syn_in_flight{};

SYNTICK_INLINE void set_syn_in_flight(bool is_in_flight) {
  if (uint32_t* flag = find_value(syn_in_flight, 0)) *flag = is_in_flight;
}

// `sequence` is the SYN's sequence number plus 1.
SYNTICK_BPF_FUNCTION uint64_t hash_handshake(const bpf::Words<Flow>* flow, uint32_t sequence) {
  const Context context;
  return !context || flow == nullptr ? 0 : hash_flow(context.state->hash_key, bpf::get_value(flow), sequence);
}

// A snapshot of one handshake's entry in the table.
class SynRecord {
 public:
  SYNTICK_INLINE SynRecord(SynVerdictTable& table, uint64_t hash)
      : slot_(table.entries[static_cast<uint16_t>(hash)]),
        entry_(*static_cast<volatile uint64_t*>(&slot_)),
        hash_(hash) {}

  SYNTICK_INLINE SynRecord(SynVerdictTable& table, const Segment& completion)
      : SynRecord(table, hash_handshake(bpf::get_words(completion.flow), completion.sequence)) {}

  SYNTICK_INLINE uint64_t get_hash() const { return hash_; }

  // Compares the hash's lowest `bit_count` bits.
  SYNTICK_INLINE SynVerdict get_verdict(uint32_t bit_count = 56) const {
    const uint64_t difference = (entry_ >> kFingerprintShift ^ hash_ >> 16) << (64 + 16 - bit_count);
    return difference == 0 ? static_cast<SynVerdict>(entry_ & kVerdictMask) : SynVerdict::kUnknown;
  }

  // Another CPU may have read the clock later, so a small negative age counts as 0.
  SYNTICK_INLINE uint64_t get_age_ms(int64_t now_ms) const {
    constexpr uint64_t kMaxLead = 1024;
    const uint64_t age = (get_ticks(now_ms) - (entry_ >> kTimeShift)) & kTimeMask;
    return age > kTimeMask - kMaxLead ? 0 : age * kTickMs;
  }

  // These return false, and change nothing, if the entry has changed since the snapshot.
  SYNTICK_INLINE bool set_verdict(SynVerdict verdict) const {
    return replace_entry((entry_ & ~kVerdictMask) | static_cast<uint64_t>(verdict));
  }
  SYNTICK_INLINE bool claim_entry(SynVerdict verdict, int64_t now_ms) const {
    return replace_entry(hash_ >> 16 << kFingerprintShift | get_ticks(now_ms) << kTimeShift |
                         static_cast<uint64_t>(verdict));
  }

 private:
  static constexpr uint32_t kFingerprintShift = 24;
  static constexpr uint32_t kTimeShift = 3;
  static constexpr uint64_t kVerdictMask = (1 << kTimeShift) - 1;
  static constexpr uint64_t kTimeMask = (1 << (kFingerprintShift - kTimeShift)) - 1;
  static constexpr uint64_t kTickMs = 16;

  static SYNTICK_INLINE uint64_t get_ticks(uint64_t time_ms) { return time_ms / kTickMs & kTimeMask; }
  SYNTICK_INLINE bool replace_entry(uint64_t entry) const {
    return __sync_bool_compare_and_swap(&slot_, entry_, entry);
  }

  uint64_t& slot_;
  uint64_t entry_;
  uint64_t hash_;
};

// Lets a later completion open the current packet's connection, if its SYN was accepted.
SYNTICK_BPF_FUNCTION int release_handshake() {
  const Scratch* scratch = find_value(scratch_map, 0);
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (scratch == nullptr || table == nullptr) return 0;
  const SynRecord record(*table, scratch->segment);
  return record.get_verdict() == SynVerdict::kAccepted && record.set_verdict(SynVerdict::kAcceptedEarlier);
}

// For a packet that has reached a sentinel. NAT may have rewritten its tuple, so it carries the hash.
SYNTICK_INLINE void record_accepted_syn(const __sk_buff* packet) {
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (table == nullptr) return;
  const SynRecord record(*table, packet->hash);
  const SynVerdict verdict = record.get_verdict(32);
  if (verdict == SynVerdict::kPending) record.set_verdict(SynVerdict::kAccepted);
  // NFQUEUE has delayed it.
  if (verdict == SynVerdict::kDropped) record.set_verdict(SynVerdict::kAcceptedEarlier);
}

// For an outgoing packet. Returns true if it is netfilter's answer to a reconstructed SYN.
SYNTICK_BPF_FUNCTION int record_answered_syn(__sk_buff* packet) {
  constexpr uint8_t kProtocolIcmp = 1;
  constexpr uint8_t kProtocolIcmpv6 = 58;
  constexpr uint32_t kIcmpHeaderSize = 8;
  const Settings* configuration = find_value(settings, 0);
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (configuration == nullptr || table == nullptr) return false;
  const bool is_ipv4 = packet->protocol == __builtin_bswap16(kEtherTypeIpv4);
  const uint32_t ip_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  uint32_t offset = configuration->link_header_size;
  alignas(8) uint8_t ip[kIpv6HeaderSize];
  alignas(8) uint8_t tcp[kTcpHeaderSize];
  if (call_helper<BPF_FUNC_skb_load_bytes>(packet, offset, ip, sizeof(ip)) != 0) return false;
  const uint8_t protocol = is_ipv4 ? make_opaque(ip[9]) : make_opaque(ip[6]);
  const bool is_icmp = protocol == (is_ipv4 ? kProtocolIcmp : kProtocolIcmpv6);
  if (!is_icmp && protocol != kProtocolTcp) return false;
  if (is_icmp) offset += ip_size + kIcmpHeaderSize;  // the quoted SYN
  if (call_helper<BPF_FUNC_skb_load_bytes>(packet, offset, ip, sizeof(ip)) != 0 ||
      call_helper<BPF_FUNC_skb_load_bytes>(packet, offset + ip_size, tcp, sizeof(tcp)) != 0 ||
      (!is_icmp && (tcp[13] & (kSyn | kRst)) == 0)) {
    return false;
  }
  Flow flow{Address::load_ipv6(ip + 8), Address::load_ipv6(ip + 24), load_be16(tcp), load_be16(tcp + 2)};
  if (is_ipv4) {
    flow.source = Address::load_ipv4(ip + 12);
    flow.destination = Address::load_ipv4(ip + 16);
  }
  if (!is_icmp) flow = flow.get_reverse();
  const uint32_t sequence = is_icmp ? make_opaque(load_be32(tcp + 4)) + 1 : make_opaque(load_be32(tcp + 8));
  const SynRecord record(*table, hash_handshake(bpf::get_words(flow), sequence));
  return record.get_verdict() == SynVerdict::kPending &&
         record.set_verdict(is_icmp || (tcp[13] & kRst) != 0 ? SynVerdict::kRejected : SynVerdict::kProxied);
}

// The sentinels' socket filter. It runs after every netfilter hook, and keeps no byte of any packet.
SYNTICK_BPF_SECTION("socket") int syntick_accept(__sk_buff* packet) {
  record_accepted_syn(packet);
  return 0;
}

// Runs at the service interface's egress. The client is past its handshake, so it gets no answer to the SYN.
SYNTICK_BPF_SECTION("tc") int syntick_egress(__sk_buff* packet) {
  const uint32_t* is_in_flight = find_value(syn_in_flight, 0);
  return is_in_flight != nullptr && *is_in_flight && record_answered_syn(packet) ? kDrop : kPass;
}

}  // namespace syntick::server
