#include "generator/options.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/endpoint.hpp"
#include "base/errors.hpp"

namespace syntick::lab {

Endpoint GeneratorOptions::parse_target(std::string_view text) const {
  const Endpoint target = parse_endpoint(text);
  const auto is_target = [&](const std::string& host) { return parse_address(host) == target.address; };
  if (!is_loopback(target.address) && std::ranges::none_of(inventory_hosts, is_target)) {
    throw InputError(fmt::format(
        "target {} is not on loopback; if it is a test machine of the lab's inventory, pass --inventory-host",
        text));
  }
  return target;
}

void add_generator_options(CLI::App& command, GeneratorOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--plan", options.plan_path, "The scenario as JSON")->required();
  command.add_option("--workers", options.worker_count, "Worker threads")->check(CLI::Range(1, 256));
  command
      .add_option("--packets-per-datagram", options.format.packets_per_datagram, "Most packets in a datagram")
      ->check(CLI::Range(1, 4096));
  command
      .add_option("--bundle-size", options.format.bundle_size, "Most bytes in a datagram of several packets")
      ->check(CLI::Range(kSmallPacketSize, kMaxUdpPayloadSize));
  command
      .add_option("--datagrams-per-send", options.datagrams_per_send, "Most datagrams in a segmented send")
      ->check(CLI::Range(1U, kMaxDatagramsPerSend));
  command.add_option("--inventory-host", options.inventory_hosts,
                     "Address of a test machine that may receive traffic besides loopback");
}

}  // namespace syntick::lab
