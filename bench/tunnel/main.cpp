// SYNs answered by one filter worker over loopback UDP, against a bare echo with the same batching.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "common/comparison.hpp"
#include "filter/tunnel_filter.hpp"
#include "tunnel/echo.hpp"
#include "tunnel/load.hpp"

namespace syntick::bench {
namespace {

constexpr uint32_t kRoundCount = 9;
constexpr std::chrono::milliseconds kRunDuration{400};
constexpr double kIpv6Fraction = 0.1;
constexpr LiveKeys kKeys = {{{{0x0123456789abcdef, 0xfedcba9876543210}, 0, {1460, 16384, 7}, 0}}, 1};

struct Batching {
  std::string name;
  DatagramFormat format;
  uint32_t datagrams_per_send;
  std::optional<double> goal;
};

bool is_intact_syn(PacketView packet) {
  Segment syn;
  return parse_segment(packet, syn) == ParseStatus::kOk && has_valid_checksums(packet.data, syn) &&
         syn.is_syn();
}

bool is_valid_syn_ack(PacketView packet) {
  Segment reply;
  if (parse_segment(packet, reply) != ParseStatus::kOk || !has_valid_checksums(packet.data, reply))
    return false;
  Segment completion{reply.flow.get_reverse(), reply.acknowledgement, reply.sequence + 1};
  completion.options.has_timestamps = reply.options.has_timestamps;
  completion.options.timestamp_echo = reply.options.timestamp_value;
  Handshake handshake{};
  return (reply.flags & ~kEce) == (kSyn | kAck) && validate_completion(kKeys, completion, handshake);
}

UdpSocket open_loopback_socket() { return UdpSocket(parse_endpoint("127.0.0.1:0")); }

double measure_echo(const PackedSends& sends) {
  const UdpSocket socket = open_loopback_socket();
  Echo echo(socket, static_cast<uint32_t>(sends.payloads[0].size()));
  return measure_rate({socket, [&] { return echo.echo_datagrams(); }, is_intact_syn}, sends, kRunDuration);
}

double measure_filter(const PackedSends& sends) {
  const UdpSocket socket = open_loopback_socket();
  TunnelPort port(socket, {.peers = {}, .datagrams_per_send = sends.datagrams_per_send});
  Filter filter(get_services());
  const auto serve_datagrams = [&] {
    const Counter& total = port.get_counters().datagrams_received;
    const uint64_t previous_total = total.get();
    if (!port.receive_datagrams()) return 0U;
    const int64_t now_ns = get_monotonic_ns();
    filter.update_load(now_ns, port.get_reader().measure_queue(now_ns));
    filter_received_packets(port, filter, kKeys);
    return static_cast<uint32_t>(total.get() - previous_total);
  };
  return measure_rate({socket, serve_datagrams, is_valid_syn_ack}, sends, kRunDuration);
}

void run_benchmark() {
  // 44 datagrams of 1488 bytes are the most that one send can hold.
  const std::vector<Batching> batchings = {{"single", {1}, 128, 0.9},
                                           {"bundled", {24, 1488}, 44, 0.65},
                                           {"single_unsegmented", {1}, 1, std::nullopt},
                                           {"bundled_unsegmented", {24, 1488}, 1, std::nullopt}};
  const Workload workload = make_workload(1, kIpv6Fraction);
  nlohmann::json settings = {{"transport", "UDP over loopback"},
                             {"measured_cores", 1},
                             {"ipv6_fraction", kIpv6Fraction},
                             {"instruction_set", get_name(get_supported_instruction_sets().back())}};
  std::vector<Variant> variants;
  for (const auto& [name, format, datagrams_per_send, goal] : batchings) {
    const PackedSends sends(workload, format, datagrams_per_send);
    variants.push_back({name + "_echo", [sends] { return measure_echo(sends); }});
    variants.push_back({name, [sends] { return measure_filter(sends); }});
    print_ratio(name + "_vs_echo", name, name + "_echo", goal);
    settings[name] = {{"packets_per_datagram", format.packets_per_datagram},
                      {"datagrams_per_send", datagrams_per_send}};
  }
  print_settings(settings);
  run_rounds(variants, kRoundCount);
}

}  // namespace
}  // namespace syntick::bench

int main() try { syntick::bench::run_benchmark(); } catch (const std::exception& error) {
  fmt::print(stderr, "bench-tunnel: {}\n", error.what());
  return 1;
}
