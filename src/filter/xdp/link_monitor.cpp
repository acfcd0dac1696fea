#include "filter/xdp/link_monitor.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>

#include <fmt/core.h>

#include "base/log.hpp"
#include "filter/xdp/requirements.hpp"
#include "xdp/device.hpp"

namespace syntick {
namespace {

// A sample that is this late is taken without the links.
constexpr int64_t kMaxSampleDelayMs = 100;

// These drivers add an XDP frame to tx_packets as soon as it has left. Others never do (mlx5), or only when
// they need its descriptor (ice, virtio_net), or once a second (bnxt_en).
bool counts_xdp_frames(const Member& member) {
  constexpr std::string_view kDrivers[] = {"i40e", "igb", "igc", "ixgbe", "veth"};
  return std::ranges::count(kDrivers, member.driver) != 0;
}

uint64_t count_new_overflows(const Topology& previous, const Topology& current) {
  uint64_t count = 0;
  for (const Member& member : current.members) {
    const auto earlier = std::ranges::find(previous.members, member.index, &Member::index);
    if (earlier != previous.members.end() && member.overflow_count > earlier->overflow_count)
      count += member.overflow_count - earlier->overflow_count;
  }
  return count;
}

std::string describe_loss(const FrameLoss& loss, const Topology& topology) {
  const std::string& name = topology.interface.name;
  if (loss.unhandled_count > loss.untransmitted_count) {
    return fmt::format(
        "{} of the last {} frames for a service on {} went to this host's kernel; the router must send them "
        "to "
        "the MAC address of {}, with at most two VLAN tags",
        loss.unhandled_count, loss.received_count, name, name);
  }
  const bool has_veth = std::ranges::count(topology.members, "veth", &Member::driver) != 0;
  return fmt::format(
      "{} did not transmit {} of the last {} frames for a service; {}", name, loss.untransmitted_count,
      loss.received_count,
      has_veth
          ? "run `ethtool -K PEER gro on` on the veth's peer; on an older kernel, attach an XDP program to it"
          : "see `ethtool -S` and the kernel log, and enlarge the ring with `ethtool -G`");
}

}  // namespace

LinkMonitor::LinkMonitor(const Topology& topology, const ServiceSet& services, FilterProgram& program,
                         KeyReader key_reader, uint32_t server_mtu)
    : interface_(topology.interface),
      server_mtu_(server_mtu),
      program_(program),
      key_reader_(key_reader),
      notifications_(NETLINK_ROUTE, RTMGRP_LINK),
      host_tap_(interface_),
      services_(std::make_shared<ServiceSet>(services)),
      report_{topology, {"the XDP program has no keys yet"}} {
  apply_topology(topology);
}

void LinkMonitor::run_loop(WorkerContext& context) {
  {
    // The first update may wait seconds for the kernel's RTNL lock, for which `watch` would eject the filter.
    const std::scoped_lock lock(sampling_mutex_, mutex_);
    report_.topology.interface.program_id = program_.get_id();
    try {
      report_.problems = find_problems(report_.topology);
    } catch (const std::runtime_error& error) {
      report_.problems = {error.what()};
    }
    lockless_sample_ms_ = get_monotonic_ms() + kMaxSampleDelayMs;
  }
  while (context.continue_running()) {
    notifications_.discard_notifications();
    context.run_blocking([this] {
      require_same_interface(interface_);
      update_report();
    });
    context.wait_for_input(
        notifications_.get_descriptor(),
        std::max<int64_t>(next_sample_ms_ - get_monotonic_ms(), 0) * kNanosecondsPerMillisecond);
  }
}

void LinkMonitor::run_lockless_loop(WorkerContext& context) {
  while (context.continue_running()) {
    std::unique_lock lock(sampling_mutex_);
    if (get_monotonic_ms() >= lockless_sample_ms_) add_sample(get_report().topology, false);
    const int64_t timeout_ms =
        std::clamp<int64_t>(lockless_sample_ms_ - get_monotonic_ms(), 0, LossDetector::kSampleIntervalMs);
    lock.unlock();
    context.wait_for_timeout(timeout_ms * kNanosecondsPerMillisecond);
  }
}

void LinkMonitor::set_services(const ServiceSet& services) {
  const std::lock_guard lock(mutex_);
  services_ = std::make_shared<ServiceSet>(services);
}

LinkMonitor::Report LinkMonitor::get_report() const {
  const std::lock_guard lock(mutex_);
  Report report = report_;
  if (loss_) report.problems.push_back(describe_loss(*loss_, report.topology));
  return report;
}

void LinkMonitor::update_report() {
  const bool is_sample_due = get_monotonic_ms() >= next_sample_ms_;
  if (is_sample_due) next_sample_ms_ = get_monotonic_ms() + LossDetector::kSampleIntervalMs;
  Report report = get_report();
  try {
    const int64_t read_ms = get_monotonic_ms();
    const Topology previous = std::exchange(report.topology, read_topology(interface_));
    report.overflow_count += count_new_overflows(previous, report.topology);
    apply_topology(report.topology);
    if (is_sample_due) {
      sample_frame_counts(report.topology, read_ms);
      program_.update_offered_rates(report.overflow_count);
    }
    report.problems = find_problems(report.topology);
  } catch (const std::runtime_error& error) {
    report.problems = {error.what()};
  }
  const std::lock_guard lock(mutex_);
  report_ = std::move(report);
}

void LinkMonitor::apply_topology(const Topology& topology) {
  neighbour_probing_.extend_for_links(topology.list_links());
  if (std::exchange(mac_address_, topology.interface.mac_address) != topology.interface.mac_address)
    program_.set_mac_address(mac_address_);
  for (const Member& member : topology.members) {
    if (disable_vlan_stripping(member))
      log_info("turned rxvlan off on {}, so that frames return with their VLAN tags", member.name);
  }
}

std::vector<std::string> LinkMonitor::find_problems(const Topology& topology) {
  const Link& interface = topology.interface;
  std::vector<std::string> problems = find_setup_problems(topology, server_mtu_);
  const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
  std::ranges::move(find_link_problems(topology, keys.count == 0 ? 0 : keys.keys[0].server.mss),
                    std::back_inserter(problems));
  if (interface.program_id != program_.get_id())
    problems.push_back(
        fmt::format("the XDP program was detached from {}; restart the filter", interface.name));
  return problems;
}

void LinkMonitor::sample_frame_counts(const Topology& topology, int64_t read_ms) {
  decltype(sampled_members_) members;
  uint64_t xdp_failure_count = 0;
  for (const Member& member : topology.members) {
    members.emplace_back(member.index, member.carrier_change_count);
    if (!counts_xdp_frames(member)) xdp_failure_count += count_xdp_transmit_failures(member);
  }
  const std::lock_guard lock(sampling_mutex_);
  xdp_failure_count_ = xdp_failure_count;
  // Frames bypass the program while a driver rebuilds its rings, which may end after this sample.
  const bool has_changed = std::exchange(sampled_members_, members) != members;
  if (std::exchange(has_link_changed_, has_changed) || has_changed) loss_detector_.discard_samples();
  loss_detector_.confirm_link(read_ms);
  add_sample(topology, true);
}

// Needs `sampling_mutex_`.
void LinkMonitor::add_sample(const Topology& topology, bool is_link_known) {
  lockless_sample_ms_ =
      get_monotonic_ms() + LossDetector::kSampleIntervalMs + (is_link_known ? kMaxSampleDelayMs : 0);
  FrameCounts counts{.returned_before = program_.read_counters().get_returned_count(),
                     .transmitted = 0,
                     .transmit_failures = xdp_failure_count_,
                     .is_link_known = is_link_known};
  for (const Member& member : topology.members) {
    const std::optional<TransmitCounts> member_counts = read_transmit_counts(member);
    if (!member_counts) return loss_detector_.discard_samples();
    counts.transmit_failures += member_counts->failure_count;
    *counts.transmitted += member_counts->packet_count;
  }
  if (!std::ranges::all_of(topology.members, counts_xdp_frames)) counts.transmitted.reset();
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const ServiceSet> services = services_;
  lock.unlock();
  counts.unhandled = host_tap_.count_service_frames(*services);
  counts.returned_after = program_.read_counters().get_returned_count();
  loss_detector_.add_sample(get_monotonic_ms(), counts);
  lock.lock();
  loss_ = loss_detector_.get_loss();
}

}  // namespace syntick
