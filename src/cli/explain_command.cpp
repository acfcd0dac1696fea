#include "cli/commands.hpp"

#include <set>

#include <fmt/format.h>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/services.hpp"
#include "cli/explain_output.hpp"
#include "cli/fleet_flags.hpp"
#include "node/node_config.hpp"
#include "packet/parse.hpp"

namespace syntick {
namespace {

struct ExplainFlags {
  FleetFlags fleet;
  std::string capture_path;
  ServiceSet services{};
  std::optional<Prefix> client;
  std::optional<int64_t> tunnel_port;
  bool prints_summary = false;
};

bool involves_client(PacketView packet, const Prefix& client) {
  IpHeader header;
  return parse_ip_header(packet.data, packet.data + packet.size, header) == ParseStatus::kOk &&
         (client.contains(header.source) || client.contains(header.destination));
}

// Warns of the packets that a wrong flag or a short snapshot length kept from being explained.
class CoverageCheck {
 public:
  void add_packet(const CapturedPacket& captured, const Explanation& explanation) {
    if (!captured.has_all_headers) ++cut_packet_count_;
    if (explanation.direction != Direction::kNone) {
      has_service_packet_ = true;
    } else if (const auto& segment = explanation.segment;
               segment && segment->is_syn() && other_destinations_.size() < kMaxServices) {
      other_destinations_.insert(
          format_endpoint({segment->flow.destination, segment->flow.destination_port}));
    }
  }

  void log_warnings() const {
    if (cut_packet_count_ > 0) {
      log_warning("packets whose headers were not captured: {}; capture with -s 128 or more",
                  cut_packet_count_);
    }
    if (!other_destinations_.empty()) {
      log_warning("SYNs also went to {}; pass --service for each that is protected",
                  fmt::to_string(fmt::join(other_destinations_, ", ")));
    }
    if (!has_service_packet_) log_warning("no packet is to or from a service");
  }

 private:
  uint64_t cut_packet_count_ = 0;
  bool has_service_packet_ = false;
  std::set<std::string> other_destinations_;
};

void print_connections(const ConnectionTracker& tracker, bool prints_json) {
  std::ranges::for_each(tracker.get_summaries(), prints_json ? print_connection_json : print_connection_text);
}

void run_explain(const ExplainFlags& flags) {
  Explainer explainer(flags.fleet.read_master_copy(), flags.services);
  ConnectionTracker tracker;
  CoverageCheck coverage;
  const auto visit_packet = [&](const CapturedPacket& captured) {
    if (flags.client && !involves_client(captured.packet, *flags.client)) return;
    const Explanation explanation = explainer.explain_packet(captured);
    coverage.add_packet(captured, explanation);
    if (flags.prints_summary) {
      tracker.add_packet(captured.frame_number, explanation);
    } else {
      (flags.fleet.prints_json ? print_packet_json : print_packet_text)(captured, explanation);
    }
  };
  try {
    read_capture(flags.capture_path, flags.tunnel_port, visit_packet);
  } catch (const InputError&) {  // such as the last frame of a capture that is still being written
    print_connections(tracker, flags.fleet.prints_json);
    throw;
  }
  print_connections(tracker, flags.fleet.prints_json);
  std::fflush(stdout);
  coverage.log_warnings();
}

}  // namespace

void add_explain_command(CLI::App& app) {
  const auto flags = std::make_shared<ExplainFlags>();
  CLI::App& command =
      *app.add_subcommand("explain", "Show the verdict and the cookie of each packet in a capture");
  command.add_option("capture", flags->capture_path, "A pcap or pcapng file, or - for stdin")
      ->type_name("FILE")
      ->required();
  flags->fleet.add_keyring_flag(command);
  add_parsed_flag(command, "--service", "ADDR:PORT", "A protected service; repeatable",
                  [flags](const std::string& text) { add_service(flags->services, text); })
      ->required()
      ->take_all();
  add_parsed_flag(command, "--client", "PREFIX", "Show only the packets of this address or prefix",
                  [flags](const std::string& text) { flags->client = parse_prefix(text); });
  add_integer_flag(command, "--tunnel-port", flags->tunnel_port,
                   "Explain the packets inside datagrams of this UDP port", 1, UINT16_MAX);
  command.add_flag("--summary", flags->prints_summary, "Show how far each connection got, not its packets");
  flags->fleet.add_json_flag(command);
  command.callback([flags] { run_explain(*flags); });
}

}  // namespace syntick
