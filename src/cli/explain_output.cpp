#include "cli/explain_output.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/endpoint.hpp"
#include "base/json.hpp"
#include "packet/parse.hpp"

namespace syntick {
namespace {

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
               : "no cookie of this keyring: a session older than the capture, a forgery, another or a "
                 "purged key, or an address, port or sequence number rewritten on the path";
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

void print_cookie_text(const std::optional<Diagnosis>& cookie) {
  if (cookie) fmt::print("      cookie {}: {}\n", get_name(cookie->status), describe_cookie(*cookie));
}

std::string describe_result(const ConnectionSummary& summary) {
  switch (summary.result) {
    case HandshakeResult::kNoHandshake:
      return "its handshake is not in the capture";
    case HandshakeResult::kSynDropped:
      return fmt::format("every node drops its SYN as {}", summary.drop_reason);
    case HandshakeResult::kSynUnanswered:
      return "no SYN-ACK: a node sheds SYNs or is down, or the router drops the reply";
    case HandshakeResult::kInvalidSynAck:
      return "the SYN-ACK's issuer has another key or a bad clock, or is not syntick";
    case HandshakeResult::kNoCompletion:
      return "the client did not answer a valid SYN-ACK: the return path loses it, or the SYN was forged";
    case HandshakeResult::kInvalidCompletion:
      return "the client answered, but its cookie does not validate";
    case HandshakeResult::kCompletionUnanswered:
      return "nothing followed a valid completion: the client sent no data, a firewall dropped it, or no "
             "server accepted it";
    case HandshakeResult::kReset:
      return "the server's firewall rejects the client, or the server is full, has no listener, or has "
             "another key or a bad clock";
    case HandshakeResult::kEstablished:
      return "the server answered on the connection";
  }
  return "";
}

// Empty if the frame is not IP.
std::string format_packet_header(const CapturedPacket& captured, const Explanation& explanation) {
  if (const auto& segment = explanation.segment) {
    return fmt::format("{} > {} [{}] ", format_source(segment->flow),
                       format_source(segment->flow.get_reverse()), format_tcp_flags(segment->flags));
  }
  const PacketView packet = captured.packet;
  IpHeader header;
  if (!captured.has_all_headers ||
      parse_ip_header(packet.data, packet.data + packet.size, header) != ParseStatus::kOk) {
    return "";
  }
  return fmt::format("{} > {} [protocol {}] ", format_address(header.source),
                     format_address(header.destination), header.protocol);
}

}  // namespace

void print_packet_text(const CapturedPacket& captured, const Explanation& explanation) {
  fmt::print("{:>5} {:%T}.{:03}Z {}{}: {}\n", captured.frame_number,
             fmt::gmtime(captured.unix_time_us / 1'000'000), captured.unix_time_us / 1000 % 1000,
             format_packet_header(captured, explanation), explanation.verdict, explanation.reason);
  print_cookie_text(explanation.cookie);
}

void print_packet_json(const CapturedPacket& captured, const Explanation& explanation) {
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

void print_connection_text(const ConnectionSummary& summary) {
  fmt::print("{:>5} {} > {} {}: {}\n", summary.first_frame_number, format_source(summary.flow),
             format_source(summary.flow.get_reverse()), get_name(summary.result), describe_result(summary));
  print_cookie_text(summary.cookie);
}

void print_connection_json(const ConnectionSummary& summary) {
  nlohmann::json json = {{"frame", summary.first_frame_number},
                         {"source", format_source(summary.flow)},
                         {"destination", format_source(summary.flow.get_reverse())},
                         {"result", get_name(summary.result)},
                         {"description", describe_result(summary)}};
  if (summary.cookie) json["cookie"] = build_cookie_json(*summary.cookie);
  print_json_line(json);
}

}  // namespace syntick
