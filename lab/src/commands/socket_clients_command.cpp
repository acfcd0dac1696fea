#include "commands/socket_clients_command.hpp"

#include <poll.h>

#include <fstream>
#include <thread>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "control/control.hpp"
#include "frames/interface_guard.hpp"
#include "socket_clients/attempts.hpp"

namespace syntick::lab {
namespace {

// Batches the work. A thread that waits in epoll_wait would be woken twice per connection.
constexpr int64_t kPollIntervalNs = 1'000'000;

struct SocketClientsOptions {
  std::string plan_path;
  std::string interface_name;
  std::string output_path;
  size_t max_open_count = SIZE_MAX;
  bool is_busy_polling = false;
};

bool wait_for_end_of_input(int64_t timeout_ns) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
  const timespec timeout{.tv_sec = 0, .tv_nsec = timeout_ns};
  char byte = 0;
  return ppoll(&input, 1, &timeout, nullptr) > 0 && read(STDIN_FILENO, &byte, 1) <= 0;
}

void run_socket_clients(const SocketClientsOptions& options) {
  const Population population(read_plan(options.plan_path));
  const Plan& plan = population.get_plan();
  if (plan.clients.arrival_rate.empty() || plan.clients.arrival_rate.front().rate == 0)
    throw InputError(
        fmt::format("{}: clients.arrival_rate must start with a positive rate", options.plan_path));
  const Interface interface = find_lab_interface(options.interface_name);
  std::ofstream output(options.output_path, std::ios::binary);
  if (!output) throw InputError(fmt::format("cannot create --output {}", options.output_path));
  Attempts attempts(population, interface.name, output);
  Random random = make_random(plan, RandomStream::kConnections);
  const double mean_gap_s = 1 / plan.clients.arrival_rate.front().rate;

  write_event("listening");
  int64_t scheduled_ns = get_monotonic_ns();
  int64_t end_ns = scheduled_ns + convert_to_nanoseconds(plan.duration_s);
  while (scheduled_ns < end_ns || attempts.get_open_count() > 0) {
    const int64_t now_ns = get_monotonic_ns();
    // A generator that is behind its schedule must still serve the open attempts.
    while (scheduled_ns < std::min(now_ns, end_ns) && get_monotonic_ns() < now_ns + kPollIntervalNs) {
      if (attempts.get_open_count() >= options.max_open_count) {
        scheduled_ns = now_ns;
        break;
      }
      attempts.start_attempt(scheduled_ns, random);
      scheduled_ns += convert_to_nanoseconds(random.draw_exponential(mean_gap_s));
    }
    attempts.process_events();
    const int64_t timeout_ns =
        options.is_busy_polling ? 0 : std::max<int64_t>(0, now_ns + kPollIntervalNs - get_monotonic_ns());
    if (now_ns >= end_ns) {
      std::this_thread::sleep_for(std::chrono::nanoseconds(timeout_ns));
    } else if (wait_for_end_of_input(timeout_ns)) {
      end_ns = get_monotonic_ns();
    }
  }
  if (!output.flush()) throw std::runtime_error(fmt::format("cannot write --output {}", options.output_path));
}

}  // namespace

void add_socket_clients_command(CLI::App& app) {
  const auto options = std::make_shared<SocketClientsOptions>();
  CLI::App& command =
      *app.add_subcommand("socket-clients", "Open kernel sockets at a fixed rate on a veth of the lab");
  command.add_option("--plan", options->plan_path, "The scenario as JSON")->required();
  command.add_option("--interface", options->interface_name, "Veth to bind the sockets to")->required();
  command.add_option("--output", options->output_path, "File for the record of every attempt")->required();
  command.add_option("--max-open", options->max_open_count, "Start no attempt while this many are open")
      ->check(CLI::PositiveNumber);
  command.add_flag("--busy-poll", options->is_busy_polling, "Never sleep, for delays finer than 1 ms");
  command.callback([options] { run_socket_clients(*options); });
}

}  // namespace syntick::lab
