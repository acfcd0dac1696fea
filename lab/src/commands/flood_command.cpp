#include "commands/flood_command.hpp"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "commands/shared_flags.hpp"
#include "control/control.hpp"
#include "flood/flood_worker.hpp"

namespace syntick::lab {
namespace {

struct FloodOptions : GeneratorOptions {
  std::vector<std::string> routers;
  uint32_t generator_index = 0;
  uint32_t generator_count = 1;
};

nlohmann::json sum_progress(const std::deque<FloodWorker>& workers, size_t entry_count) {
  auto entries = nlohmann::json::array();
  uint64_t total_sent_count = 0;
  for (size_t index = 0; index < entry_count; ++index) {
    uint64_t scheduled_count = 0;
    uint64_t sent_count = 0;
    for (const FloodWorker& worker : workers) {
      scheduled_count += worker.get_scheduled_count(index);
      sent_count += worker.get_sent_count(index);
    }
    entries.push_back({{"scheduled", scheduled_count}, {"sent", sent_count}});
    total_sent_count += sent_count;
  }
  return {{"packets_sent", total_sent_count}, {"entries", entries}};
}

nlohmann::json sum_results(const std::deque<FloodWorker>& workers, size_t entry_count) {
  nlohmann::json results = sum_progress(workers, entry_count);
  for (const FloodWorker& worker : workers) {
    const auto add_count = [&](const char* name, uint64_t count) {
      results[name] = results.value(name, uint64_t{0}) + count;
    };
    add_count("datagrams_sent", worker.get_writer().get_datagram_count());
    add_count("send_calls", worker.get_writer().get_send_count());
    add_count("send_errors", worker.get_writer().get_error_count());
  }
  return results;
}

void run_flood(const FloodOptions& options) {
  if (options.generator_index >= options.generator_count) {
    throw InputError(fmt::format("--generator-index {} must be below --generator-count {}",
                                 options.generator_index, options.generator_count));
  }
  std::vector<Endpoint> routers;
  for (const std::string& router : options.routers) routers.push_back(options.parse_target(router));
  const Population population(read_plan(options.plan_path));
  const Plan& plan = population.get_plan();
  if (!std::ranges::all_of(plan.floods, &FloodPlan::is_forged))
    throw InputError(R"(a flood of the kind "idle_connection" belongs to the clients' plan only)");
  std::deque<FloodEntry> entries;
  for (uint32_t index = 0; index < plan.floods.size(); ++index) entries.emplace_back(population, index);

  StartSignal start_signal;
  const FloodContext context{options, plan,         entries,
                             routers, start_signal, options.generator_count * options.worker_count};
  std::deque<FloodWorker> workers;
  Supervisor supervisor(start_signal);
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    FloodWorker& worker =
        workers.emplace_back(context, options.generator_index * options.worker_count + index);
    supervisor.start_worker([&worker](const std::stop_token& stop_token) { worker.run(stop_token); });
  }
  write_event("listening");

  const auto handle_command = [&](const std::string& name, const nlohmann::json& command) {
    if (name != "replay") return false;
    const std::string packet = absl::HexStringToBytes(command.at("packet").get<std::string>());
    entries.at(command.at("flood_index").get<size_t>()).set_replay_packet({packet.begin(), packet.end()});
    return true;
  };
  if (supervisor.run({handle_command, [&] { return sum_progress(workers, entries.size()); }})) {
    supervisor.write_timed_event("finished", sum_results(workers, entries.size()));
  }
}

}  // namespace

void add_flood_command(CLI::App& app) {
  const auto options = std::make_shared<FloodOptions>();
  CLI::App& command = *app.add_subcommand("flood", "Send a scenario's forged traffic to the lab's routers");
  add_generator_options(command, *options);
  command.add_option("--router", options->routers, "ADDR:PORT of a router's edge socket")->required();
  command.add_option("--generator-index", options->generator_index,
                     "Index of this process among the generators");
  command.add_option("--generator-count", options->generator_count, "Processes that share the plan's rates");
  command.callback([options] { run_flood(*options); });
}

}  // namespace syntick::lab
