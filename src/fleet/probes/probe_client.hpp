// The TCP client of probes: SYN, completion, keepalive, RST. It sends no data and repeats no SYN. Has no
// clock or socket, so that a simulation can drive it.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "probe/format.hpp"

namespace syntick {

// The router diverts no packet from the operator's interface that has this DSCP. It is one for local use
// (RFC 2474), and no hash includes it, so a control reaches the same server as the probe of its tuple.
inline constexpr uint8_t kControlDscp = 3;

enum class ProbePurpose : uint8_t {
  kSample,  // a random flow; only these measure a share of the traffic
  kRepeat,  // the flow of a sample that was lost
  kTarget,  // a flow that is known to cross a given node
  kPair,    // the same, sent together with controls
};

struct ProbeRequest {
  ProbeKind kind = ProbeKind::kPath;
  ProbePurpose purpose = ProbePurpose::kSample;
  Flow flow{};               // the client sets its source address
  uint64_t repeated_id = 0;  // for kRepeat
  int64_t delay_ms = 0;
  bool bypasses_filters = false;  // it is a control, and has kControlDscp
};

// What to send until the next plan.
struct ProbePlan {
  SipKey key{};
  int64_t clock_offset_ms = 0;  // the fleet's Unix time minus the client's monotonic time
  std::vector<Endpoint> services{};
  double sample_rate = 0;  // per second
  std::vector<ProbeRequest> requests{};
  // The filters, if the router diverts players to them but not probes. Only the router itself can use these.
  std::vector<Address> next_hops{};
};

enum class ProbeReply : uint8_t {
  kNone,
  kRefused,  // an RST instead of a SYN-ACK
  kSynAck,
  kReset,      // a SYN-ACK, then an RST
  kConfirmed,  // a SYN-ACK, then a segment of the open connection
};

// A finished probe, as its client saw it.
struct ProbeExchange {
  ProbeRequest request;
  uint64_t id = 0;
  int64_t start_ms = 0;
  int64_t deadline_ms = 0;  // by when its packets have arrived, or are lost
  ProbeReply reply = ProbeReply::kNone;
};

// What happened since the last plan.
struct ProbeProgress {
  std::vector<ProbeExchange> exchanges{};
  std::string error{};       // why some or all services cannot be probed, with the setting to change
  bool is_starting = false;  // no probe has been sent yet, for a reason that will pass
};

class ProbeNetwork {
 public:
  virtual ~ProbeNetwork() = default;

  // Sets the source address of `flow`, and receives its replies until close_flow(). False if it cannot.
  virtual bool open_flow(Flow& flow) = 0;
  virtual void close_flow(const Flow& flow) = 0;
  virtual void send_packet(const Segment& segment, PacketView packet) = 0;
};

// The SYN of a probe.
Segment make_probe_syn(const SipKey& key, uint32_t stamp, ProbeKind kind, const Flow& flow);
// Returns the size of the packet in `output`, which holds kMaxHeadersSize bytes.
uint32_t write_probe_segment(const Segment& segment, uint8_t* output);

class ProbeClient {
 public:
  ProbeClient(ProbeNetwork& network, uint64_t seed) : network_(network), random_(seed) {}

  void apply_plan(ProbePlan plan, int64_t now_ms);
  void receive_packet(PacketView packet, int64_t now_ms);
  // Call every few milliseconds, after receiving all waiting packets.
  void run_timers(int64_t now_ms);
  // Call last, so that no application is left with an open connection.
  void reset_handshakes();
  std::vector<ProbeExchange> take_exchanges() { return std::exchange(finished_exchanges_, {}); }

 private:
  struct Handshake {
    ProbeExchange exchange;
    Segment segment;  // with the sequence number of the SYN
    uint32_t completion_offset = 0;
    int64_t syn_ack_ms = 0;
    int keepalive_count = 0;
    bool has_just_sent = true;
    bool is_finished = false;  // it stays for a while, to measure the RTT of a late SYN-ACK
  };

  void start_samples(int64_t now_ms);
  Flow draw_flow(uint64_t index);
  Handshake make_handshake(const ProbeRequest& request, int64_t now_ms);
  void start_handshake(ProbeRequest request, int64_t now_ms);
  void advance_handshake(Handshake& handshake, int64_t now_ms);
  void finish_handshake(Handshake& handshake, ProbeReply reply);
  void send_segment(const Handshake& handshake, uint8_t flags, uint32_t sequence_offset);
  uint32_t draw_stamp(int64_t now_ms);
  int64_t get_timeout_ms() const;

  ProbeNetwork& network_;
  std::mt19937_64 random_;
  ProbePlan plan_;
  int64_t plan_ms_ = 0;
  int64_t sampled_until_ms_ = 0;
  double due_sample_count_ = 0;
  uint64_t sample_count_ = 0;
  uint32_t last_stamp_ = 0;
  double peak_rtt_ms_ = 0;
  std::multimap<int64_t, ProbeRequest> queued_requests_;  // by start time
  std::multimap<uint16_t, Handshake> handshakes_;         // by source port
  std::vector<ProbeExchange> finished_exchanges_;
};

}  // namespace syntick
