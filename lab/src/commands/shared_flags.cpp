#include "commands/shared_flags.hpp"

#include <CLI/CLI.hpp>

namespace syntick::lab {

void add_datagram_options(CLI::App& command, DatagramFormat& format, uint32_t& datagrams_per_send) {
  command.add_option("--packets-per-datagram", format.packets_per_datagram, "Most packets in a datagram")
      ->check(CLI::Range(1, 4096));
  command.add_option("--bundle-size", format.bundle_size, "Most bytes in a datagram of several packets")
      ->check(CLI::Range(kSmallPacketSize, kMaxUdpPayloadSize));
  command.add_option("--datagrams-per-send", datagrams_per_send, "Most datagrams in a segmented send")
      ->check(CLI::Range(1U, kMaxDatagramsPerSend));
}

void add_generator_options(CLI::App& command, GeneratorOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--plan", options.plan_path, "The scenario as JSON")->required();
  command.add_option("--workers", options.worker_count, "Worker threads")->check(CLI::Range(1, 256));
  add_datagram_options(command, options.format, options.datagrams_per_send);
  command.add_option("--inventory-host", options.inventory_hosts,
                     "Address of a test machine that may receive traffic besides loopback");
}

}  // namespace syntick::lab
