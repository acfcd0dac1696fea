// The maps of the server's BPF programs, and the state of the packet that a CPU is handling.
#pragma once

#include <linux/pkt_cls.h>

#include "admission/challenge.hpp"
#include "bpf/helpers.hpp"
#include "bpf/map_layout.hpp"
#include "server/abi/firewall.hpp"
#include "server/abi/settings.hpp"

namespace syntick::server {

using bpf::call_helper;
using bpf::find_value;
using bpf::get_singleton;
using bpf::make_opaque;
using bpf::Map;

// What becomes of the current packet.
enum class Verdict : int {
  kPass = TC_ACT_UNSPEC,  // the interface's other programs and filters still run
  kDrop = TC_ACT_SHOT,
  kRedirect = TC_ACT_REDIRECT,
  // The caller goes on with it, so Linux never gets these.
  kMayOpen = 100,  // it may open its connection
  kMustRefuse,     // its client would hang unless it is reset
  kNoAnswer,       // it answers no challenge
  kLocal = 110,    // no peer takes it (directory/bpf/decisions.hpp)
};
using enum Verdict;

// A flow's packets that wait in this CPU's backlog.
struct PendingFlow {
  uint32_t flow_hash;
  uint16_t packet_count;
  uint16_t completion_count;  // those that are not Stage::kRequeued, and that no other may overtake
  uint16_t wait_count;        // how often the others have been requeued since the last of those
  uint16_t jiffies;           // of the last one
};

// The SYNs for one port that were due a cookie, in a row and in one tick.
struct ListenerSample {
  uint64_t key;            // the jiffies, service index and port
  uint64_t exception_end;  // in jiffies; shortly after a SYN was last due no cookie
  uint32_t answer_count;
  bool is_bound_to_device;
};

// A copy of a conntrack entry.
struct TrackedFlow {
  Flow local_flow{};  // from the client, after this host's destination NAT
  uint32_t status = 0;
  uint32_t mark = 0;
  uint32_t client_end = 0;  // the sequence number after the last that conntrack has seen
  uint32_t server_end = 0;
  uint8_t tcp_state = 0;
  bool is_reply = false;  // the direction of the client's packets
};

struct SocketRoute {
  uint32_t interface_index;  // 0 if unknown
  uint32_t mark;
};

// Functions that the verifier checks by themselves take no pointers, so they exchange data here.
struct Scratch : CachedEpoch {
  static constexpr uint32_t kMaxPacketSize = 2560;  // above any client's segment at the largest fleet MSS

  PendingFlow pending_flows[1024];
  ListenerSample listener_samples[256];
  uint32_t counted_handshakes[256];  // acknowledgement numbers
  uint64_t observer_jiffies[2];      // when can_check_firewall() last succeeded, for IPv6 and IPv4
  uint64_t clock_jiffies;            // when update_keys_per_tick() last read the clock
  TokenBucket first_sample_bucket;
  TokenBucket repeat_sample_bucket;
  TokenBucket completion_bucket;
  TokenBucket received_reset_bucket;
  TokenBucket sent_reset_bucket;
  uint32_t pending_flow_count;  // of the `pending_flows` that have packets

  // Of the current packet.
  Segment segment;
  Flow public_flow;
  int64_t now_ms;
  uint8_t link_header_size;
  uint8_t service_index;
  bool is_fragment;
  bool is_self_test;          // false outside the steering program
  bool is_rewritten;          // it completes a handshake that Linux has answered (rewritten_handshakes.hpp)
  bool has_flow_lock;         // or has tried to take it
  bool awaits_peers;          // it is a completion that another server may have opened
  bool fits_half_open_entry;  // so a listener behind this host's NAT has a half-open socket for it
  Stage stage;
  OpeningMethod opening_method;
  SynOffer<uint32_t> offer;
  Handshake handshake;
  uint32_t measured_rtt_ms;  // these two are 0 unless `is_rewritten`
  uint32_t socket_mark;
  TrackedFlow tracked;
  Flow opening_flow;  // of a tracked opening ACK: after source NAT, which would detach its request socket
  OldConnection old_connection;
  SocketRoute old_route;
  Deferral deferral;
  alignas(8) uint8_t bytes[kMaxPacketSize + 8];  // a copy that starts at the IP header
  Segment output;
  alignas(8) uint8_t output_bytes[144];
};

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, SharedState, 1, BPF_F_MMAPABLE> admission_state{};
SYNTICK_BPF_PERSISTENT(admission_state);
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Settings, 1, BPF_F_MMAPABLE> settings{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, CpuCounts, 1, BPF_F_MMAPABLE>
    counts{};  // resized on loading
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, Scratch, 1> scratch_map{};

SYNTICK_INLINE int64_t read_boot_time_ms() {
  return call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() / 1'000'000;
}

struct Context {
  SharedState* state = &get_singleton(admission_state);
  Settings* configuration = &get_singleton(settings);
  Scratch* scratch = &get_singleton(scratch_map);
  CpuCounts* cpu_counts = &bpf::get_element(counts, get_counts_index());

  SYNTICK_INLINE Context() = default;

  SYNTICK_INLINE uint32_t get_counts_index() const {
    if (scratch->is_self_test) [[unlikely]]
      return configuration->cpu_count;
    return call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>();
  }

  SYNTICK_INLINE const ServiceSettings& get_service_settings() const {
    return configuration->service_versions.get_current();
  }

  SYNTICK_INLINE ServiceObservations& get_observations() const {
    return configuration->observations[scratch->service_index];
  }

  // Of the current packet's service.
  SYNTICK_INLINE Policy select_policy() const {
    if (scratch->is_self_test) return Policy::kAcceptOnly;
    const Policy policy = get_service_settings().policies[scratch->service_index];
    const uint32_t obstacles = get_observations().client_obstacles;
    if (obstacles == 0) [[likely]]
      return policy;
    return obstacles == kForwardedClient && policy < Policy::kAcceptOnly ? policy : get_max_policy(obstacles);
  }

  SYNTICK_INLINE bool is_forwarded() const { return select_policy() == Policy::kForward; }

  // The self-test's SYN would use up the rules' limits, so it has one only on request.
  SYNTICK_INLINE bool skips_syn() const {
    return scratch->is_self_test && !configuration->self_test.sends_syn;
  }

  SYNTICK_INLINE void count_packet(Steering steering) const {
    ++cpu_counts->steering[static_cast<uint32_t>(steering)];
  }
  SYNTICK_INLINE void count_packet(Outcome outcome) const {
    ++cpu_counts->outcomes[static_cast<uint32_t>(outcome)];
  }
  SYNTICK_INLINE void count_packet(Reason reason) const {
    ++cpu_counts->decisions[static_cast<uint32_t>(reason)];
  }
  SYNTICK_INLINE void count_packet(TrafficKind kind) const {
    ++cpu_counts->traffic.get_count(scratch->service_index, kind);
  }
};

// Of a service interface.
SYNTICK_BPF_FUNCTION uint32_t find_link_header_size(uint32_t interface_index) {
  const InterfaceTable& interfaces = get_singleton(settings).interfaces;
  return interfaces
      .link_header_sizes[make_opaque(interfaces.find_position(interface_index)) % kMaxInterfaceCount];
}

}  // namespace syntick::server
