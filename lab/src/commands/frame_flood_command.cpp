#include "commands/frame_flood_command.hpp"

#include <netinet/ether.h>
#include <sched.h>

#include <CLI/CLI.hpp>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/link.hpp"
#include "base/system_call.hpp"
#include "control/control.hpp"
#include "frame_flood/frame_sender.hpp"
#include "frame_flood/reply_checker.hpp"
#include "frames/interface_guard.hpp"

namespace syntick::lab {
namespace {

// For the replies to the last packets.
constexpr auto kReplyTimeout = std::chrono::seconds(1);
constexpr auto kReplyPollInterval = std::chrono::milliseconds(10);

struct FrameFloodOptions {
  std::string plan_path;
  std::string interface_name;
  std::vector<std::string> reply_interface_names;
  std::string gateway_mac;
  std::string keyring_path;
  uint32_t worker_count = 1;
  std::vector<uint32_t> cpus;
};

MacAddress parse_mac_address(const std::string& text) {
  ether_addr address{};
  if (ether_aton_r(text.c_str(), &address) == nullptr)
    throw InputError(fmt::format("--gateway-mac is '{}'; expected the form 02:00:00:00:00:01", text));
  return load_mac_address(address.ether_addr_octet);
}

Plan read_frame_plan(const std::string& path) {
  Plan plan = read_plan(path);
  for (const FloodPlan& flood : plan.floods) {
    if (flood.kind == FloodKind::kReplay || flood.kind > FloodKind::kRst)
      throw InputError(fmt::format(R"({}: frame-flood sends only the kinds "syn", "ack" and "rst")", path));
  }
  return plan;
}

void pin_thread(uint32_t cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  check_system_call(sched_setaffinity(0, sizeof(cpus), &cpus), "cannot run on --cpu {}", cpu);
}

nlohmann::json sum_progress(const FrameFloodContext& context, const std::deque<FrameSender>& senders) {
  double scheduled_count = 0;
  if (const std::optional<int64_t> start_ns = context.start_signal.get_start_ns()) {
    for (const FloodPlan& flood : context.population.get_plan().floods)
      scheduled_count += flood.count_due_packets(convert_to_seconds(get_monotonic_ns() - *start_ns));
  }
  uint64_t sent_count = 0;
  for (const FrameSender& sender : senders) sent_count += sender.get_sent_count();
  return {{"packets_scheduled", static_cast<uint64_t>(scheduled_count)}, {"packets_sent", sent_count}};
}

void wait_for_replies(const ReplyChecker& checker, uint64_t sent_count) {
  const auto deadline = std::chrono::steady_clock::now() + kReplyTimeout;
  while (checker.count_replies() < sent_count && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kReplyPollInterval);
}

void run_frame_flood(const FrameFloodOptions& options) {
  const Population population(read_frame_plan(options.plan_path));
  const Interface interface = find_lab_interface(options.interface_name);
  std::vector<Interface> reply_interfaces;
  for (const std::string& name : options.reply_interface_names)
    reply_interfaces.push_back(find_lab_interface(name));
  if (reply_interfaces.empty()) reply_interfaces.push_back(interface);
  StartSignal start_signal;
  std::deque<SynShape> shapes;  // a sender may still use an earlier one
  std::atomic<const SynShape*> shape = nullptr;
  const FrameFloodContext context{population,
                                  start_signal,
                                  interface,
                                  read_link(interface.index).mac_address,
                                  parse_mac_address(options.gateway_mac),
                                  options.worker_count,
                                  shape};
  ReplyChecker checker(reply_interfaces, population.get_plan().service_endpoints, options.keyring_path);

  std::deque<FrameSender> senders;
  Supervisor supervisor(start_signal);
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    FrameSender& sender = senders.emplace_back(context, index);
    supervisor.start_worker([&, index](const std::stop_token& stop_token) {
      if (index < options.cpus.size()) pin_thread(options.cpus[index]);
      sender.run_loop(stop_token);
    });
  }
  write_event("listening");

  const auto get_progress = [&] {
    nlohmann::json progress = sum_progress(context, senders);
    progress.update(checker.collect_results());
    return progress;
  };
  const auto handle_command = [&](const std::string& name, const nlohmann::json& command) {
    if (name == "report") supervisor.write_timed_event("report", get_progress());
    if (name == "shape") shape = command.size() == 1 ? nullptr : &shapes.emplace_back(command);
    return name == "report" || name == "shape";
  };
  if (!supervisor.run({handle_command, get_progress})) return;
  wait_for_replies(checker, sum_progress(context, senders)["packets_sent"]);
  supervisor.write_timed_event("finished", get_progress());
}

}  // namespace

void add_frame_flood_command(CLI::App& app) {
  const auto options = std::make_shared<FrameFloodOptions>();
  CLI::App& command =
      *app.add_subcommand("frame-flood", "Send a scenario's forged traffic on a veth of the lab");
  command.add_option("--plan", options->plan_path, "The scenario as JSON")->required();
  command.add_option("--interface", options->interface_name, "Veth to send on")->required();
  command.add_option("--gateway-mac", options->gateway_mac, "Destination of the frames")->required();
  command.add_option("--workers", options->worker_count, "Threads; the veth needs a queue for each")
      ->check(CLI::Range(1, 256));
  command.add_option("--cpu", options->cpus, "CPU of the next worker")->check(CLI::Range(0, CPU_SETSIZE - 1));
  command.add_option("--reply-interface", options->reply_interface_names,
                     "Veths to count replies on (default: --interface)");
  command.add_option("--keyring", options->keyring_path, "Keyring for validating a sample of the cookies");
  command.callback([options] { run_frame_flood(*options); });
}

}  // namespace syntick::lab
