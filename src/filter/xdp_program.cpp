#include "filter/xdp_program.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>

#include <atomic>
#include <bit>
#include <numeric>
#include <optional>
#include <thread>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/log.hpp"
#include "bpf/inspection.hpp"

namespace syntick {

std::span<const uint8_t> get_filter_bpf_object();

namespace {

constexpr const char* kProgramName = "syntick_filter";
constexpr auto kTrafficSampleDuration = std::chrono::milliseconds(500);

// 0 if there is none.
uint32_t get_attached_program_id(const Interface& interface) {
  uint32_t id = 0;
  check_bpf_result(bpf_xdp_query_id(static_cast<int>(interface.index), 0, &id),
                   fmt::format("query the XDP program of {}", interface.name));
  return id;
}

void require_filter_program(const Interface& interface, int program) {
  const auto info = get_object_info<bpf_prog_info>(program);
  if (std::string_view(info.name) == kProgramName) return;
  throw std::runtime_error(
      fmt::format("interface {0} has the XDP program '{1}', which is not syntick's; remove it with "
                  "`ip link set {0} xdp off` or use another interface",
                  interface.name, info.name));
}

FileDescriptor open_queue_map(int program) {
  auto maps = open_program_maps(program);
  const auto queues = maps.find("queues");
  if (queues != maps.end() &&
      get_object_info<bpf_map_info>(queues->second.get()).value_size == sizeof(XdpQueueState)) {
    return std::move(queues->second);
  }
  throw std::runtime_error("the attached program is from another version of syntick; pass --force");
}

struct Activity {
  uint64_t packet_count = 0;
  bool has_live_worker = false;
};

Activity read_activity(int queue_map) {
  Activity activity;
  for (uint32_t index = 0; index < kMaxXdpQueues; ++index) {
    XdpQueueState queue{};
    check_bpf_result(bpf_map_lookup_elem(queue_map, &index, &queue), "read the XDP program's counters");
    activity.packet_count += std::accumulate(std::begin(queue.counters.packets),
                                             std::end(queue.counters.packets), queue.counters.bypassed_syns);
    activity.has_live_worker |= static_cast<int64_t>(queue.heartbeat.deadline_ns) > get_monotonic_ns();
  }
  return activity;
}

void require_idle_program(const Interface& interface, int program) {
  const FileDescriptor queue_map = open_queue_map(program);
  const Activity before = read_activity(queue_map.get());
  std::this_thread::sleep_for(kTrafficSampleDuration);
  const Activity after = read_activity(queue_map.get());
  if (after.has_live_worker) {
    throw std::runtime_error(
        fmt::format("a filter is running on {}; stop it first, or pass --force", interface.name));
  }
  if (after.packet_count != before.packet_count) {
    throw std::runtime_error(fmt::format(
        "{} received {} packets for a service in {} ms; run `syntick remove` first, or pass --force",
        interface.name, after.packet_count - before.packet_count, kTrafficSampleDuration.count()));
  }
}

}  // namespace

FilterProgram::FilterProgram(Interface interface, const XdpSettings& settings)
    : interface_(std::move(interface)), object_(get_filter_bpf_object()) {
  object_.set_constant(".rodata.settings", settings);
  object_.load();
  queues_ = object_.map_value<decltype(queues_)::element_type>("queues");
  program_id_ = get_object_info<bpf_prog_info>(object_.get_program_descriptor(kProgramName)).id;
}

void FilterProgram::register_socket(uint32_t queue_index, int socket) {
  check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor("sockets"), &queue_index, &socket, BPF_ANY),
                   fmt::format("register the AF_XDP socket of queue {}", queue_index));
}

XdpCounters FilterProgram::read_counters() const {
  std::array<uint64_t, sizeof(XdpCounters) / sizeof(uint64_t)> sums{};
  for (XdpQueueState& queue : *queues_) {
    auto* counters = reinterpret_cast<uint64_t*>(&queue.counters);
    for (size_t index = 0; index < sums.size(); ++index)
      sums[index] += std::atomic_ref(counters[index]).load(std::memory_order_relaxed);
  }
  return std::bit_cast<XdpCounters>(sums);
}

void FilterProgram::attach_program() {
  if (const uint32_t id = get_attached_program_id(interface_); id != 0) {
    const FileDescriptor previous(bpf_prog_get_fd_by_id(id));
    if (previous.is_open()) {
      require_filter_program(interface_, previous.get());
    } else {
      log_info("replacing XDP program {} on {}; checking its name requires CAP_SYS_ADMIN", id,
               interface_.name);
    }
  }
  // Unlike a BPF link, a netlink attachment outlives the process.
  check_bpf_result(
      bpf_xdp_attach(static_cast<int>(interface_.index), object_.get_program_descriptor(kProgramName),
                     XDP_FLAGS_DRV_MODE, nullptr),
      fmt::format("attach the XDP program to {} (its driver must support native XDP at this MTU)",
                  interface_.name));
}

bool FilterProgram::is_attached() const { return get_attached_program_id(interface_) == program_id_; }

bool detach_filter_program(const Interface& interface, bool is_forced) {
  const uint32_t id = get_attached_program_id(interface);
  if (id == 0) return false;
  const FileDescriptor program(
      check_bpf_result(bpf_prog_get_fd_by_id(id), "open the attached XDP program (requires CAP_SYS_ADMIN)"));
  require_filter_program(interface, program.get());
  if (!is_forced) require_idle_program(interface, program.get());
  bpf_xdp_attach_opts options{};
  options.sz = sizeof(options);
  options.old_prog_fd = program.get();
  check_bpf_result(bpf_xdp_detach(static_cast<int>(interface.index), XDP_FLAGS_DRV_MODE, &options),
                   fmt::format("detach the XDP program from {}", interface.name));
  return true;
}

}  // namespace syntick
