#include "server/syn/xdp_front.hpp"

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "bpf/inspection.hpp"
#include "xdp/attachment.hpp"
#include "xdp/driver_features.hpp"
#include "xdp/requirements.hpp"

namespace syntick {

std::span<const uint8_t> get_server_xdp_bpf_object();

namespace server {
namespace {

constexpr char kXdpProgramName[] = "syntick_server";
constexpr int64_t kXdpStartIntervalNs = 5 * kNanosecondsPerMillisecond;
constexpr int64_t kXdpPollIntervalNs = 50 * kNanosecondsPerMillisecond;

FileDescriptor open_xdp_front(const Interface& interface) try {
  return open_attached_program(read_link(interface.index), kXdpProgramName);
} catch (const InputError&) {
  return {};  // it is another's
}

// The first of the reasons why the program must not answer on this interface.
std::optional<std::string> find_xdp_problem(const Topology& topology) {
  const Link& interface = topology.interface;
  if (get_link_type(interface) != ARPHRD_ETHER)
    return fmt::format("{} is no Ethernet device", interface.name);
  if (!topology.vlans.empty()) {
    return fmt::format("{} carries the VLAN device {}, whose tags the card may hide from XDP", interface.name,
                       topology.vlans[0].name);
  }
  const std::vector<std::string> problems = find_interface_problems(topology);
  return problems.empty() ? std::nullopt : std::optional(problems.front());
}

// From the drivers' sources.
std::string_view describe_attachment(const std::string& driver) {
  static const std::map<std::string_view, std::string_view> kEffects = {
      {"bnxt_en", "reopens the device, and disables LRO and hardware GRO"},
      {"ena", "reopens the device, and needs half of its queues to be unused"},
      {"gve", "reopens the device, and needs half of its queues to be unused"},
      {"i40e", "resets the device"},
      {"ice", "resets the device"},
      {"igb", "reopens the device"},
      {"mlx5_core", "reopens the channels"},
      {"veth", "disables segmentation offload on the peer"},
      {"virtio_net", "disables the guest's receive offloads"}};
  const auto effect = kEffects.find(driver);
  return effect == kEffects.end() ? "may reset the queues" : effect->second;
}

}  // namespace

XdpFront::XdpFront(Node& node, Interface interface, const Programs& programs, FloodState& floods)
    : interface_(std::move(interface)),
      programs_(programs),
      floods_(floods),
      position_(programs.get_interface_table().find_position(interface_.index)) {
  load_program();
  try {
    old_program_ = open_attached_program(read_link(interface_.index), kXdpProgramName);
  } catch (const InputError& error) {
    attachment_error_ = error.what();
  }
  node.add_worker(position_ == 0 ? "xdp" : fmt::format("xdp{}", position_),
                  [this](WorkerContext& context) { run(context); });
  node.add_readiness_check([this]() -> std::optional<std::string> {
    if (has_started_ || !is_steering_attached()) return std::nullopt;
    return "the XDP program is being attached";
  });
}

uint64_t XdpFront::count_frames(size_t result_index) const {
  return sum_per_cpu_counter(count_map_, result_index);
}

void report_xdp_fronts(Node& node, const std::deque<XdpFront>& fronts) {
  const auto is_active = [&] { return !fronts.empty() && std::ranges::all_of(fronts, &XdpFront::is_active); };
  node.add_status_section("xdp", [&fronts, is_active] {
    nlohmann::json status{{"enabled", !fronts.empty()}, {"active", is_active()}, {"problem", nullptr}};
    for (const XdpFront& front : fronts) {
      if (const std::optional<std::string> problem = front.get_problem()) status["problem"] = *problem;
    }
    return status;
  });
  if (fronts.empty()) return;
  MetricRegistry& metrics = node.get_metrics();
  metrics.add_gauge("xdp_active", "Whether the XDP program handles floods.",
                    [=] { return is_active() ? 1 : 0; });
  metrics.add_labeled_counter("xdp_frames", "Frames that the XDP program did not pass.", "result",
                              kXdpResultNames, [&fronts](size_t index) {
                                uint64_t count = 0;
                                for (const XdpFront& front : fronts) count += front.count_frames(index);
                                return count;
                              });
}

void XdpFront::load_program() {
  BpfObject& object = object_.emplace(get_server_xdp_bpf_object());
  bpf_map* map = nullptr;
  while ((map = bpf_object__next_map(object.get_handle(), map)) != nullptr) {
    const std::string name = bpf_map__name(map);  // reusing the map frees libbpf's copy
    const int descriptor = bpf_object__find_map_fd_by_name(programs_.get_object().get_handle(), name.c_str());
    if (descriptor >= 0 && !bpf_map__is_internal(map)) object.reuse_map(name.c_str(), descriptor);
  }
  object.set_constant(SYNTICK_XDP_POSITION_SECTION, position_);
  object.load();
  count_map_ = object.get_map_descriptor("xdp_counts");
  program_ = object.get_program_descriptor(kXdpProgramName);
}

bool XdpFront::is_steering_attached() const {
  const std::vector<uint32_t> ids = list_program_ids(interface_.index);
  return std::ranges::any_of(std::array{"syntick_steer", "syntick_steer_2"}, [&](const char* name) {
    return std::ranges::count(ids, get_program_id(programs_.get_object().get_program_descriptor(name))) != 0;
  });
}

// The old XDP program works with the old tc program, so it stays until that is replaced.
void XdpFront::run(WorkerContext& context) {
  const NetlinkSocket notifications(NETLINK_ROUTE, RTMGRP_LINK);
  while (context.continue_running()) {
    try {
      if (has_started_ ? notifications.discard_notifications() : is_steering_attached()) follow_interface();
    } catch (const std::system_error& error) {
      set_problem(error.what());
    }
    context.wait_for_timeout(has_started_ ? kXdpPollIntervalNs : kXdpStartIntervalNs);
  }
}

void XdpFront::follow_interface() {
  const Topology topology = read_topology(interface_);
  std::optional<std::string> problem = find_xdp_problem(topology);
  if (has_attached_ && topology.interface.program_id != get_program_id(program_)) {
    problem =
        fmt::format("the XDP program was removed from interface {}; restart the process", interface_.name);
  } else if (!problem && !has_attached_ && attachment_error_.empty()) {
    try {
      attach_xdp_program(topology, program_, std::exchange(old_program_, {}).get());
      has_attached_ = true;
    } catch (const InputError& error) {
      attachment_error_ = error.what();
    }
  }
  if (!attachment_error_.empty()) problem = attachment_error_;
  std::atomic_ref(floods_.mac_addresses[position_])
      .store(problem ? MacAddress{} : topology.interface.mac_address);
  set_problem(problem);
}

void XdpFront::set_problem(const std::optional<std::string>& problem) {
  const std::scoped_lock lock(mutex_);
  if (problem && problem != problem_) log_warning("continuing without XDP: {}", *problem);
  problem_ = problem;
  has_started_ = true;
}

std::optional<std::string> XdpFront::get_problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

void check_xdp(const Interface& interface, bool is_enabled, HostCheck& check) {
  HostCheck xdp_check = check;
  xdp_check.problems.clear();
  std::vector<std::string> effects;
  xdp_check.run_step([&] {
    const Topology topology = read_topology(interface);
    if (const std::optional<std::string> problem = find_xdp_problem(topology)) throw InputError(*problem);
    check_driver_features(topology, xdp_check);
    if (open_attached_program(topology.interface, kXdpProgramName).is_open()) return;
    for (const Member& member : topology.members) {
      effects.push_back(fmt::format("; attaching to {} (driver {}) {}", member.name, member.driver,
                                    describe_attachment(member.driver)));
    }
  });
  if (xdp_check.problems.empty()) {
    check.notes.push_back(fmt::format("--xdp {} answer floods in the driver of {}{}",
                                      is_enabled ? "will" : "would", interface.name, fmt::join(effects, "")));
  } else {
    (is_enabled ? check.problems : check.notes).push_back("--xdp cannot work: " + xdp_check.problems.front());
  }
}

bool has_xdp_front(const Interface& interface) { return open_xdp_front(interface).is_open(); }

void detach_xdp_front(const Interface& interface) {
  if (const FileDescriptor program = open_xdp_front(interface); program.is_open())
    detach_xdp_program(interface, program.get());
}

}  // namespace server
}  // namespace syntick
