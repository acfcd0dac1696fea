// Runs single frames through the loaded XDP program, which is attached to no interface.
#pragma once

#include <bpf/bpf.h>
#include <sched.h>

#include <algorithm>
#include <limits>
#include <vector>

#include "filter/policy.hpp"
#include "filter/xdp/program.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {

using Bytes = std::vector<uint8_t>;

inline constexpr MacAddress kFilterMac{0x0100'0000'0002};
inline constexpr MacAddress kRouterMac{0x0200'0000'0002};

inline Bytes make_frame(const Bytes& packet, bool is_ipv4, uint32_t tag_count = 0) {
  const uint32_t ip_offset = kEthernetHeaderSize + tag_count * kVlanTagSize;
  Bytes frame(ip_offset + packet.size());
  store_mac_address(frame.data(), kFilterMac);
  store_mac_address(&frame[kMacAddressSize], kRouterMac);
  for (uint32_t index = 0; index < tag_count; ++index)
    store_be32(&frame[2 * kMacAddressSize + index * kVlanTagSize],
               uint32_t{kEtherTypeVlan} << 16 | (7 + index));
  store_be16(&frame[ip_offset - 2], is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6);
  std::ranges::copy(packet, frame.begin() + ip_offset);
  return frame;
}

inline Bytes make_frame(const Segment& segment) {
  const Bytes payload(segment.payload_size, 'x');
  Bytes packet(kMaxHeadersSize + payload.size());
  packet.resize(write_segment(segment, payload.data(), packet.data()));
  return make_frame(packet, segment.flow.is_ipv4());
}

struct RunResult {
  uint32_t action;
  Bytes frame;
};

class LoadedProgram {
 public:
  explicit LoadedProgram(const LiveKeys& keys) {
    cpu_set_t cpus{};
    CPU_SET(cpu_index_, &cpus);
    sched_setaffinity(0, sizeof(cpus), &cpus);
    FilterPolicy{}.initialize_state(*program_.get_filter_state());
    program_.set_services(kServices);
    program_.set_mac_address(kFilterMac);
    set_lease({{std::numeric_limits<int64_t>::max(), keys}});
  }

  void set_lease(const std::vector<KeyEpoch>& epochs) {
    KeyLeases& leases = program_.get_lease();
    KeyLease& lease = leases.leases[++leases.version % 2];
    lease.epoch_count = epochs.size();
    std::ranges::copy(epochs, lease.epochs);
    get_cpu_state().jiffies = 0;  // the program reads the lease once per tick
  }

  // The bytes after the first `linear_size` are in fragments, which needs Linux 6.18. 0 means all.
  RunResult run_frame(const Bytes& frame, uint32_t linear_size = 0, uint32_t repeat_count = 1) const {
    xdp_md context{};
    context.data_end = linear_size == 0 ? frame.size() : linear_size;
    Bytes output(frame.size() + kMaxHeadersSize);
    bpf_test_run_opts options;
    clear_request(options);
    options.sz = sizeof(options);
    options.data_in = frame.data();
    options.data_size_in = frame.size();
    options.data_out = output.data();
    options.data_size_out = output.size();
    options.repeat = static_cast<int>(repeat_count);
    options.ctx_in = &context;
    options.ctx_size_in = sizeof(context);
    check_bpf_result(bpf_prog_test_run_opts(program_.get_descriptor(), &options), "run the XDP program");
    output.resize(options.data_size_out);
    return {options.retval, output};
  }

  FilterProgram& get_program() { return program_; }
  XdpCpuState& get_cpu_state() const { return program_.get_cpu_states()[cpu_index_]; }
  uint64_t get_count(Outcome outcome) const {
    return get_cpu_state().counters.packets[static_cast<size_t>(outcome)];
  }

 private:
  int cpu_index_ = sched_getcpu();  // the thread stays on it
  FilterProgram program_;
};

}  // namespace syntick::test
