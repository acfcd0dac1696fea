#include "common/workload.hpp"

#include <algorithm>
#include <utility>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "model/syn_layout.hpp"
#include "packet/lanes.hpp"
#include "responder/lanes/kernels.hpp"
#include "support/ip_options.hpp"

namespace syntick::bench {
namespace {

constexpr uint32_t kPacketCount = 65536;
constexpr uint8_t kPayload[1400] = {};

Flow draw_flow(lab::Random& random, const Endpoint& service) {
  Address source = service.address;
  const auto bits = static_cast<uint32_t>(random.draw_bits());
  source.words[3] = service.address.is_ipv4() ? to_wire(0xf0000000 | bits >> 5) : bits;
  return {source, service.address, static_cast<uint16_t>(1024 + random.draw_below(64512)), service.port};
}

std::vector<Endpoint> make_endpoints(uint32_t count) {
  std::vector<Endpoint> endpoints;
  endpoints.reserve(count);
  for (uint32_t index = 0; index < count; ++index) {
    Endpoint endpoint = parse_endpoint(index % 2 == 0 ? "192.0.2.1:443" : "[2001:db8::1]:443");
    endpoint.address.words[3] += to_wire(index / 8);
    endpoint.port += index / 2 * 100;
    endpoints.push_back(endpoint);
  }
  return endpoints;
}

// Points the packets, whose sizes are set, into the bytes.
void locate_packets(Workload& workload) {
  workload.bytes.resize(workload.bytes.size() + kPacketReadSize);
  const uint8_t* position = workload.bytes.data();
  for (PacketView& packet : workload.packets) packet.data = std::exchange(position, position + packet.size);
}

}  // namespace

ServiceSet get_services() { return make_service_set(make_endpoints(2)); }

Workload make_workload(uint64_t seed, double ipv6_fraction, const SynEditor& edit_syn, uint32_t service_count,
                       uint32_t target_count) {
  constexpr uint16_t kMssValues[] = {1460, 1460, 1460, 1452, 1440, 1412, 1400, 1380, 1360, 1240};
  const std::vector<Endpoint> endpoints = make_endpoints(service_count);
  lab::Random random(seed);
  Workload workload;
  workload.services = make_service_set(endpoints);
  uint8_t output[kMaxHeadersSize + sizeof(kPayload)];
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    const uint32_t pair_index = target_count > 2 ? random.draw_below(target_count / 2) : 0;
    const lab::SynFields fields = {
        .flow = draw_flow(random, endpoints[2 * pair_index + (random.draw_bernoulli(ipv6_fraction) ? 1 : 0)]),
        .sequence = static_cast<uint32_t>(random.draw_bits()),
        .timestamp = static_cast<uint32_t>(random.draw_bits()),
        .mss = kMssValues[random.draw_below(std::size(kMssValues))],
        .stack = static_cast<lab::Stack>(random.draw_below(lab::kStackCount)),
        .hop_count = lab::kMinHopCount};
    Segment syn = lab::make_syn_segment(fields);
    uint32_t size = 0;
    if (edit_syn) {
      EncodedOptions options = encode_options(syn.options);
      edit_syn(random, syn, options);
      size = write_segment(syn, options, kPayload, output);
    } else {
      size = lab::write_syn(fields, output);
    }
    workload.bytes.insert(workload.bytes.end(), output, output + size);
    workload.packets.push_back({nullptr, size});
    workload.segments.push_back(syn);
  }
  locate_packets(workload);
  return workload;
}

Workload add_ip_options(Workload workload) {
  lab::Random random(1);
  std::vector<uint8_t> bytes;
  for (PacketView& view : workload.packets) {
    std::vector<uint8_t> packet(view.data, view.data + view.size);
    test::lengthen_ip_header(packet, static_cast<uint8_t>(8 + 8 * random.draw_below(5)));
    bytes.insert(bytes.end(), packet.begin(), packet.end());
    view.size = static_cast<uint32_t>(packet.size());
  }
  workload.bytes = std::move(bytes);
  locate_packets(workload);
  return workload;
}

void use_random_options(lab::Random& random, Segment& /*syn*/, EncodedOptions& options) {
  constexpr uint8_t kOptions[][10] = {{1}, {2, 4, 5, 0xb4}, {3, 3, 8}, {4, 2}, {8, 10, 1}, {34, 2}, {30, 3}};
  for (options.size = 0; options.size < kMaxTcpOptionsSize;) {
    const uint8_t* option = kOptions[random.draw_below(std::size(kOptions))];
    const uint32_t length = std::max<uint32_t>(option[1], 1);
    if (options.size + length > kMaxTcpOptionsSize) continue;
    std::copy_n(option, length, options.bytes + options.size);
    options.size += length;
  }
}

void use_nop_options(lab::Random& /*random*/, Segment& /*syn*/, EncodedOptions& options) {
  std::ranges::fill(options.bytes, kOptionNop);
  options.size = kMaxTcpOptionsSize;
}

void use_malformed_options(lab::Random& random, Segment& syn, EncodedOptions& options) {
  use_random_options(random, syn, options);
  if (random.draw_bernoulli(0.5)) options.bytes[kMaxTcpOptionsSize - 1] = kOptionTimestamps;
}

void use_refused_mss(lab::Random& random, Segment& syn, EncodedOptions& options) {
  use_nop_options(random, syn, options);
  store_be32(options.bytes + kMaxTcpOptionsSize - 4, kMssWord | 100);
}

void use_payload(lab::Random& /*random*/, Segment& syn, EncodedOptions& /*options*/) { syn.payload_size = 4; }

void use_forged_ack(lab::Random& random, Segment& syn, EncodedOptions& options) {
  syn.acknowledgement = static_cast<uint32_t>(random.draw_bits());
  TcpOptions timestamps{};
  timestamps.timestamp_echo = static_cast<uint32_t>(random.draw_bits());
  timestamps.has_timestamps = syn.options.has_timestamps;
  options = encode_options(timestamps);
  syn.flags = kAck;
}

void use_full_size_segment(lab::Random& random, Segment& syn, EncodedOptions& options) {
  use_forged_ack(random, syn, options);
  syn.payload_size = sizeof(kPayload);
}

}  // namespace syntick::bench
