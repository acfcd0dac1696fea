#include "simulation/context.hpp"

#include <algorithm>
#include <stdexcept>

#include "packet/parse.hpp"
#include "responder/responder.hpp"

namespace syntick::simulation {
namespace {

ServiceSet make_services(uint32_t extra_service_count) {
  ServiceSet services = test::kServices;
  for (uint32_t index = 0; index < extra_service_count; ++index)
    add_service(services, fmt::format("192.0.2.1:{}", 7000 + 2 * index));
  return services;
}

}  // namespace

Context::Context(const Options& run_options)
    : options(run_options),
      services(make_services(options.extra_service_count)),
      random(lab::derive_seed(options.seed, 0)),
      start_unix_time_ms(1'800'000'000'000 + random.draw_below(1'000'000'000)),
      syn_generator_(lab::derive_seed(options.seed, 1)) {}

void Context::schedule_after(int64_t delay_ms, Callback callback) {
  events_.emplace(time_ms_ + delay_ms, std::move(callback));
}

void Context::schedule_randomly(int64_t mean_interval_ms, const Callback& callback) {
  schedule_after(draw_between(0, 2 * mean_interval_ms), [=, this] {
    if (!is_active()) return;
    callback();
    schedule_randomly(mean_interval_ms, callback);
  });
}

void Context::schedule_periodically(int64_t interval_ms, const Callback& callback) {
  schedule_after(interval_ms, [=, this] {
    callback();
    schedule_periodically(interval_ms, callback);
  });
}

void Context::run_until(int64_t end_ms) {
  while (!events_.empty() && events_.begin()->first <= end_ms) {
    const auto event = events_.extract(events_.begin());
    time_ms_ = event.key();
    event.mapped()();
  }
  time_ms_ = end_ms;
}

int64_t Context::draw_between(int64_t minimum, int64_t maximum) {
  return minimum + random.draw_below(static_cast<uint32_t>(maximum - minimum + 1));
}

int64_t Context::draw_with_bounds(int64_t minimum, int64_t maximum) {
  const int64_t margin = (maximum - minimum) / 2;
  return std::clamp(draw_between(minimum - margin, maximum + margin), minimum, maximum);
}

BaseKey Context::draw_key() {
  BaseKey key;
  for (uint8_t& byte : key.secret) byte = static_cast<uint8_t>(random.draw_bits());
  key.parameters.server = {.mss = static_cast<uint16_t>(draw_with_bounds(kMinFleetMss, kMaxFleetMss)),
                           .window = static_cast<uint16_t>(draw_with_bounds(kMinFleetWindow, 16384)),
                           .window_scale = static_cast<uint8_t>(draw_between(0, kMaxFleetWindowScale))};
  return key;
}

void Context::record_violation(Promise promise, std::string_view description) {
  report.violations.try_emplace(promise, fmt::format("at {} ms: {}", time_ms_, description));
}

Packet::Packet(PacketView packet) : bytes_(std::max(packet.size, kPacketReadSize)), size_(packet.size) {
  std::copy_n(packet.data, packet.size, bytes_.begin());
}

Packet::Packet(const Segment& segment, const uint8_t* payload)
    : bytes_(kPacketReadSize + segment.payload_size), size_(write_segment(segment, payload, bytes_.data())) {}

Segment Packet::parse() const {
  Segment segment;
  if (parse_segment(get_view(), segment) != ParseStatus::kOk ||
      !has_valid_checksums(bytes_.data(), segment)) {
    throw std::runtime_error("a node sent a malformed packet");
  }
  return segment;
}

void Packet::flip_tcp_bits(uint32_t offset, uint32_t mask) {
  const Segment segment = parse();
  uint8_t* tcp = bytes_.data() + segment.tcp_offset;
  const uint32_t tcp_size = size_ - segment.tcp_offset;
  store_be32(tcp + offset, load_be32(tcp + offset) ^ mask);
  store_be16(tcp + 16, 0);
  store_raw(tcp + 16, finish_checksum(sum_pseudo_header(segment.flow, tcp_size) + sum_bytes(tcp, tcp_size)));
}

Address get_operator_address(uint32_t machine_index, bool is_ipv4) {
  return is_ipv4 ? Address{{0, 0, Address::kIpv4Marker, to_wire(0xc612ff00 | machine_index)}}
                 : Address{{to_wire(0x20010db8), 0, to_wire(0xff), to_wire(machine_index)}};
}

uint64_t compute_flow_hash(const Flow& flow) { return hash_flow({}, flow, 0); }

}  // namespace syntick::simulation
