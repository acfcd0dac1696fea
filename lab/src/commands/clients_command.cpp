#include "commands/clients_command.hpp"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "base/errors.hpp"
#include "clients/client_worker.hpp"
#include "commands/shared_flags.hpp"
#include "control/control.hpp"

namespace syntick::lab {
namespace {

struct ClientOptions : GeneratorOptions {
  std::string output_directory;
  std::string listen_address = "127.0.0.1";
  uint32_t first_shard = 0;
  uint32_t shard_count = 0;  // 0: the number of workers
};

nlohmann::json sum_counters(const std::deque<ClientCounters>& worker_counters) {
  auto sums = nlohmann::json::object();
  for (const auto& [name, member] : kClientCounterNames) {
    uint64_t sum = 0;
    for (const ClientCounters& counters : worker_counters) sum += (counters.*member).get();
    sums[name] = sum;
  }
  return sums;
}

void report_completion(uint32_t flood_index, PacketView packet) {
  const std::string text = absl::BytesToHexString({reinterpret_cast<const char*>(packet.data), packet.size});
  write_event("completion", {{"flood_index", flood_index}, {"packet", text}});
}

ClientTargets parse_targets(const nlohmann::json& command, const ClientOptions& options, const Plan& plan) {
  const auto parse_probe_target = [&](const char* key, ProbeMode mode) -> std::optional<Endpoint> {
    if (std::ranges::count(plan.probes, mode, &ProbePlan::mode) == 0) return std::nullopt;
    if (!command.contains(key))
      throw InputError(fmt::format("the plan's probes need \"{}\" in open_sessions", key));
    return options.parse_target(command.at(key).get<std::string>());
  };
  ClientTargets targets{{},
                        parse_probe_target("other_server_router", ProbeMode::kOtherServer),
                        parse_probe_target("old_secret_filter", ProbeMode::kOldSecret)};
  for (const auto& router : command.at("routers"))
    targets.routers.push_back(options.parse_target(router.get<std::string>()));
  if (targets.routers.empty()) throw InputError("\"routers\" in open_sessions is empty");
  return targets;
}

void run_clients(const ClientOptions& options) {
  const uint32_t shard_count = options.shard_count != 0 ? options.shard_count : options.worker_count;
  if (uint64_t{options.first_shard} + options.worker_count > shard_count) {
    throw InputError(fmt::format("--first-shard {} plus --workers {} exceeds --shard-count {}",
                                 options.first_shard, options.worker_count, shard_count));
  }
  const Population population(read_plan(options.plan_path));
  const HugePageVector<SessionTuple> sessions = population.make_session_tuples();
  const std::vector<UdpSocket> sockets =
      UdpSocket::bind_consecutive(parse_address(options.listen_address), options.worker_count);
  std::filesystem::create_directories(options.output_directory);

  std::deque<ClientCounters> counters(options.worker_count);
  std::atomic<uint32_t> ready_count = 0;
  const auto report_ready = [&] {
    if (++ready_count == options.worker_count) write_event("ready", sum_counters(counters));
  };
  std::promise<ClientTargets> targets;
  StartSignal start_signal;
  const ClientContext context{
      options,     population,           sessions,          start_signal, options.output_directory,
      shard_count, targets.get_future(), report_completion, report_ready};
  Supervisor supervisor(start_signal);
  auto endpoints = nlohmann::json::array();
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    endpoints.push_back(format_endpoint(sockets[index].get_local_endpoint()));
    supervisor.start_worker([&, index](const std::stop_token& stop_token) {
      ClientWorker(context, sockets[index], options.first_shard + index, counters[index]).run(stop_token);
    });
  }
  write_event("listening", {{"workers", endpoints}});

  const auto handle_command = [&](const std::string& name, const nlohmann::json& command) {
    if (name != "open_sessions") return false;
    targets.set_value(parse_targets(command, options, population.get_plan()));
    return true;
  };
  if (supervisor.run({handle_command, [&] { return sum_counters(counters); }})) {
    supervisor.write_timed_event("finished", sum_counters(counters));
  }
}

}  // namespace

void add_clients_command(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App& command = *app.add_subcommand("clients", "Run a scenario's clients, sessions and probes");
  add_generator_options(command, *options);
  command.add_option("--output", options->output_directory, "Directory for the record files")->required();
  command.add_option("--listen", options->listen_address, "Address of the workers' sockets");
  command.add_option("--first-shard", options->first_shard, "Shard index of this process's first worker");
  command.add_option("--shard-count", options->shard_count, "Workers in all client processes; 0: --workers");
  command.callback([options] { run_clients(*options); });
}

}  // namespace syntick::lab
