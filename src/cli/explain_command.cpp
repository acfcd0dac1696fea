#include "cli/explain_command.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/endpoint.hpp"
#include "base/json.hpp"
#include "cli/fleet_flags.hpp"
#include "config/node_config.hpp"
#include "explain/explainer.hpp"
#include "keyring/file.hpp"
#include "packet/parse.hpp"

namespace syntick {
namespace {

struct ExplainFlags {
  FleetFlags fleet;
  std::string capture_path;
  std::vector<std::string> services;
  std::string client;
  uint16_t tunnel_port = 0;
};

std::string format_tcp_flags(uint8_t flags) {
  constexpr std::array<std::string_view, 8> kNames = {"FIN", "SYN", "RST", "PSH", "ACK", "URG", "ECE", "CWR"};
  std::vector<std::string_view> names;
  for (size_t bit = 0; bit < kNames.size(); ++bit) {
    if ((flags >> bit & 1) != 0) names.push_back(kNames[bit]);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

std::string describe_cookie(const Diagnosis& diagnosis) {
  if (!diagnosis.origin) {
    return diagnosis.status == CookieStatus::kLaterSegment
               ? "a genuine cookie, but not the client's first byte; the connection opens when that arrives"
               : "no cookie of this keyring: a session older than the capture, a forgery, an issuer with "
                 "another key, or an address, port or sequence number rewritten on the path";
  }
  const auto& [fingerprint, slot, min_age_ms, max_age_ms, handshake] = *diagnosis.origin;
  const std::string origin = fmt::format("key {}, slot {}", format_fingerprint(fingerprint), slot);
  switch (diagnosis.status) {
    case CookieStatus::kExpired:
      return fmt::format("{}, issued {} to {} s earlier: a late packet, or the issuer's clock is behind",
                         origin, min_age_ms / 1000, max_age_ms / 1000);
    case CookieStatus::kFromFuture:
      return fmt::format("{}, issued {} to {} s later: the issuer's clock is ahead", origin,
                         -max_age_ms / 1000, -min_age_ms / 1000);
    case CookieStatus::kRetiredKey:
      return origin + ", which had expired: the issuer missed a rotation";
    case CookieStatus::kBadTimestamp:
      return origin +
             ", but the timestamp echo is not the SYN-ACK's: rewritten on the path, or a later segment";
    default:
      return fmt::format("{}, mss {}, window scale {}{}{}{}", origin, handshake.client_mss,
                         handshake.client_window_scale == kNoWindowScale
                             ? "none"
                             : std::to_string(handshake.client_window_scale),
                         handshake.sack_permitted ? ", SACK" : "",
                         handshake.has_timestamps ? ", timestamps" : "", handshake.has_ecn ? ", ECN" : "");
  }
}

nlohmann::json build_cookie_json(const Diagnosis& diagnosis) {
  nlohmann::json json = {{"status", get_name(diagnosis.status)}, {"description", describe_cookie(diagnosis)}};
  if (!diagnosis.origin) return json;
  const Handshake& handshake = diagnosis.origin->handshake;
  json.update({{"key", format_fingerprint(diagnosis.origin->fingerprint)},
               {"slot", diagnosis.origin->slot},
               {"mss", handshake.client_mss},
               {"window_scale", nullptr},
               {"sack", handshake.sack_permitted},
               {"timestamps", handshake.has_timestamps},
               {"ecn", handshake.has_ecn}});
  if (handshake.client_window_scale != kNoWindowScale) json["window_scale"] = handshake.client_window_scale;
  return json;
}

std::string format_source(const Flow& flow) { return format_endpoint({flow.source, flow.source_port}); }

void print_explanation_json(const CapturedPacket& captured, const Explanation& explanation) {
  nlohmann::json json = {{"frame", captured.frame_number},
                         {"unix_time_us", captured.unix_time_us},
                         {"verdict", explanation.verdict},
                         {"reason", explanation.reason}};
  if (const auto& segment = explanation.segment) {
    json.update({{"source", format_source(segment->flow)},
                 {"destination", format_source(segment->flow.get_reverse())},
                 {"flags", format_tcp_flags(segment->flags)}});
  }
  if (explanation.cookie) json["cookie"] = build_cookie_json(*explanation.cookie);
  print_json_line(json);
}

void print_explanation_text(const CapturedPacket& captured, const Explanation& explanation) {
  fmt::print("{:>5} {:%T}.{:03}Z ", captured.frame_number, fmt::gmtime(captured.unix_time_us / 1'000'000),
             captured.unix_time_us / 1000 % 1000);
  if (const auto& segment = explanation.segment) {
    fmt::print("{} > {} [{}] ", format_source(segment->flow), format_source(segment->flow.get_reverse()),
               format_tcp_flags(segment->flags));
  }
  fmt::print("{}: {}{}\n", explanation.verdict, explanation.reason,
             explanation.reason == "bad_checksum"
                 ? " (checksum offload on the capturing host also causes this)"
                 : "");
  if (const auto& cookie = explanation.cookie)
    fmt::print("      cookie {}: {}\n", get_name(cookie->status), describe_cookie(*cookie));
}

void run_explain(const ExplainFlags& flags) {
  ServiceSet services{};
  for (const std::string& service : flags.services) add_service(services, service);
  const auto client = flags.client.empty() ? std::nullopt : std::optional(parse_prefix(flags.client));
  Explainer explainer(read_keyring_file(flags.fleet.keyring_path), services);

  const auto tunnel_port = flags.tunnel_port == 0 ? std::nullopt : std::optional(flags.tunnel_port);
  read_capture(flags.capture_path, tunnel_port, [&](const CapturedPacket& captured) {
    IpHeader header;
    const PacketView packet = captured.packet;
    if (client && (parse_ip_header(packet.data, packet.data + packet.size, header) != ParseStatus::kOk ||
                   !(client->contains(header.source) || client->contains(header.destination)))) {
      return;
    }
    (flags.fleet.prints_json ? print_explanation_json : print_explanation_text)(
        captured, explainer.explain_packet(captured));
  });
}

}  // namespace

void add_explain_command(CLI::App& app) {
  const auto flags = std::make_shared<ExplainFlags>();
  CLI::App& command =
      *app.add_subcommand("explain", "Show the verdict and the cookie of each packet in a capture");
  command.add_option("capture", flags->capture_path, "A pcap or pcapng file, or - for stdin")->required();
  flags->fleet.add_keyring_flag(command);
  command.add_option("--service", flags->services, "A protected ADDR:PORT; repeatable")
      ->required()
      ->allow_extra_args(false);
  command.add_option("--client", flags->client, "Show only the packets of this address or prefix");
  command.add_option("--tunnel-port", flags->tunnel_port,
                     "Explain the packets inside datagrams of this UDP port");
  flags->fleet.add_json_flag(command);
  command.callback([flags] { run_explain(*flags); });
}

}  // namespace syntick
