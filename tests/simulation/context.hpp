// What all parts of one run share: virtual time, the random numbers and the report.
#pragma once

#include <functional>
#include <vector>

#include <fmt/core.h>

#include "keyring/keyring.hpp"
#include "model/random.hpp"
#include "simulation/simulation.hpp"
#include "support/random_syns.hpp"

namespace syntick::simulation {

inline constexpr int64_t kValidityMs = 120'000;
inline constexpr int64_t kMaxClockSkewMs = 5'000;

// Argument evaluation order differs between compilers, so a function call may contain only one draw.
class Context {
 public:
  using Callback = std::function<void()>;

  explicit Context(const Options& run_options);

  // True time since the start of the run, and every node's monotonic clock.
  int64_t get_time_ms() const { return time_ms_; }
  bool is_active() const { return time_ms_ < options.duration_ms; }
  void schedule_after(int64_t delay_ms, Callback callback);
  // Repeats `callback` at random intervals while is_active().
  void schedule_randomly(int64_t mean_interval_ms, const Callback& callback);
  // Repeats `callback` until the run ends.
  void schedule_periodically(int64_t interval_ms, const Callback& callback);
  void run_until(int64_t end_ms);

  int64_t draw_between(int64_t minimum, int64_t maximum);
  // Like draw_between, but each bound has a probability of one quarter.
  int64_t draw_with_bounds(int64_t minimum, int64_t maximum);
  Segment draw_syn() { return syn_generator_.draw_syn(random.draw_bernoulli(0.7)); }
  // Has the default validity and skew.
  BaseKey draw_key();

  void count_event(const std::string& name) { ++report.event_counts[name]; }
  void record_violation(Promise promise, std::string_view description);

  const Options options;
  const ServiceSet services;
  lab::Random random;
  const int64_t start_unix_time_ms;
  Report report;

 private:
  test::SynGenerator syn_generator_;
  std::multimap<int64_t, Callback> events_;  // equal times keep their insertion order
  int64_t time_ms_ = 0;
};

// An IP packet with kPacketReadSize readable bytes.
class Packet {
 public:
  explicit Packet(PacketView packet);
  explicit Packet(const Segment& segment, const uint8_t* payload = nullptr);

  PacketView get_view() const { return {bytes_.data(), size_}; }
  const uint8_t* get_payload(const Segment& segment) const { return bytes_.data() + segment.payload_offset; }
  // Throws if the packet is malformed: only the code under test could have made it so.
  Segment parse() const;
  // Changes the word at `offset` of the TCP header, and corrects the checksum.
  void flip_tcp_bits(uint32_t offset, uint32_t mask);

 private:
  std::vector<uint8_t> bytes_;
  uint32_t size_;
};

uint64_t compute_flow_hash(const Flow& flow);

// Of the machines that send probes.
Address get_operator_address(uint32_t machine_index, bool is_ipv4);
inline uint32_t get_machine_index(const Address& address) { return address.words[3] >> 24; }
inline bool is_operator_address(const Address& address) {
  return address == get_operator_address(get_machine_index(address), address.is_ipv4());
}

}  // namespace syntick::simulation
