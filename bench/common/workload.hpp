// The SYNs that the benchmarks send.
#pragma once

#include <functional>
#include <vector>

#include "model/random.hpp"
#include "packet/service_set.hpp"
#include "packet/write.hpp"

namespace syntick::bench {

// Packets back to back, as a tunnel datagram holds them.
struct Workload {
  std::vector<uint8_t> bytes;
  std::vector<PacketView> packets;
  std::vector<Segment> segments;
  ServiceSet services;
};

// Replaces a SYN's options or adds a payload.
using SynEditor = std::function<void(lab::Random&, Segment&, EncodedOptions&)>;

ServiceSet get_services();

// Mixed client stacks and a new tuple for each SYN.
// The first `target_count` of the `service_count` services get SYNs; half of each are IPv6.
Workload make_workload(uint64_t seed, double ipv6_fraction, const SynEditor& edit_syn = {},
                       uint32_t service_count = 2, uint32_t target_count = 2);
// Gives each packet 8 to 40 bytes of IP options or extension headers.
Workload add_ip_options(Workload workload);

void use_random_options(lab::Random& random, Segment& syn, EncodedOptions& options);
void use_nop_options(lab::Random& random, Segment& syn, EncodedOptions& options);
void use_malformed_options(lab::Random& random, Segment& syn, EncodedOptions& options);
void use_refused_mss(lab::Random& random, Segment& syn, EncodedOptions& options);
void use_payload(lab::Random& random, Segment& syn, EncodedOptions& options);
// These two turn the SYN into a segment of no connection.
void use_forged_ack(lab::Random& random, Segment& syn, EncodedOptions& options);
void use_full_size_segment(lab::Random& random, Segment& syn, EncodedOptions& options);

}  // namespace syntick::bench
