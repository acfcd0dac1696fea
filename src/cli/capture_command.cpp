// `syntick capture`: writes a node's packet samples to a pcap file.
#include <unistd.h>

#include <algorithm>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "explain/pcap_writer.hpp"
#include "fleet/nodes/sample_client.hpp"

namespace syntick {
namespace {

constexpr int64_t kCapturePollIntervalMs = 200;
constexpr int64_t kDefaultCaptureDurationS = 10;

struct CaptureFlags {
  FleetFlags fleet;
  std::string node_name;
  std::string output_path = "-";
  std::optional<int64_t> duration_s;
  std::optional<int64_t> max_count;
};

InventoryNode find_captured_node(const CaptureFlags& flags) {
  const Inventory inventory = flags.fleet.read_inventory();
  const auto node = std::ranges::find(inventory.nodes, flags.node_name, &InventoryNode::name);
  if (node != inventory.nodes.end()) return *node;
  throw InputError(fmt::format("{} has no node named {}", flags.fleet.inventory_path, flags.node_name));
}

void run_capture(const CaptureFlags& flags) {
  if (flags.output_path == "-" && isatty(STDOUT_FILENO) != 0)
    throw InputError("not writing a pcap file to a terminal; pass --output FILE, or use a pipe");
  const InventoryNode node = find_captured_node(flags);
  const auto fetch_batch = [&](uint64_t first_index) {
    // A rotation may change the keys.
    const std::vector<StatusKey> keys = derive_status_keys(flags.fleet.read_master_copy());
    try {
      return fetch_samples(node, keys, first_index);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "cannot read the samples of {}: {}; `syntick status` shows its state", node.name, error.what()));
    }
  };
  uint64_t next_index = fetch_batch(0).next_index;  // first, so that a failure overwrites no file
  PcapWriter writer(flags.output_path, SampleRecord::kMaxSize);
  const int64_t end_ms = get_monotonic_ms() + 1000 * flags.duration_s.value_or(kDefaultCaptureDurationS);
  const int64_t max_count = flags.max_count.value_or(INT64_MAX);
  int64_t sample_count = 0;
  uint64_t packet_count = 0;
  while (get_monotonic_ms() < end_ms && sample_count < max_count) {
    sleep_ms(kCapturePollIntervalMs);
    SampleBatch batch{next_index};
    try {
      batch = fetch_batch(next_index);
    } catch (const std::runtime_error& error) {
      log_warning("{}", error.what());  // a flooded node may miss a request
    }
    next_index = batch.next_index;
    std::ranges::sort(batch.samples, {}, &PacketSample::unix_time_us);
    for (const PacketSample& sample : batch.samples) {
      if (sample_count == max_count) break;
      writer.write_packet(sample.unix_time_us, sample.get_headers(), sample.packet_size);
      ++sample_count;
      packet_count += sample.weight;
    }
    writer.flush_packets();
  }
  log_info("wrote {} samples of about {} packets that {} received", sample_count, packet_count, node.name);
}

}  // namespace

void add_capture_command(CLI::App& app) {
  const auto flags = std::make_shared<CaptureFlags>();
  CLI::App& command =
      *app.add_subcommand("capture", "Write a sample of a node's packet headers as a pcap file");
  command.add_option("node", flags->node_name, "A filter or server of the inventory")
      ->type_name("NODE")
      ->required();
  command.add_option("-o,--output", flags->output_path, "The pcap file; - is stdout")
      ->type_name("FILE")
      ->capture_default_str();
  add_integer_flag(command, "--duration", flags->duration_s, "Seconds to capture for (default 10)", 1, 86'400)
      ->type_name("SECONDS");
  add_integer_flag(command, "--count", flags->max_count, "Stop after this many packets", 1, INT32_MAX);
  flags->fleet.add_keyring_flag(command);
  flags->fleet.add_inventory_flag(command);
  command.callback([flags] { run_capture(*flags); });
}

}  // namespace syntick
