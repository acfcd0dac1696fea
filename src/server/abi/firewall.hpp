// What the firewall's part of the BPF programs shares with the process. Freestanding.
#pragma once

#include <linux/netfilter/nf_conntrack_common.h>

#include "packet/address.hpp"

namespace syntick::server {

inline constexpr uint32_t kLoopbackIndex = 1;

// The keys of the map of sentinel ports (server/loader/sentinel.hpp). Its values are uint32_t, and 0 for
// none.
enum SentinelKind : uint32_t { kPlainSentinel, kTransparentSentinel, kSentinelKindCount };
inline constexpr char kSentinelMapName[] = "sentinel_ports";

// The listeners to which the self-test has seen NAT send the services' ports. Its values are Endpoint.
inline constexpr char kRedirectMapName[] = "redirects";

SYNTICK_INLINE uint32_t make_redirect_key(uint32_t service_index, uint16_t port) {
  return service_index << 16 | port;
}

// Its value is nonzero once a reversed conntrack entry has translated a client's port.
inline constexpr char kPortClashMapName[] = "has_port_clash";
// The status bits that mark such an entry. IPS_HELPER is inert without a helper.
inline constexpr uint32_t kPortClashStatus = IPS_DST_NAT | IPS_HELPER;

// Its value is the generation of the nftables ruleset that the process has read.
inline constexpr char kGenerationMapName[] = "nft_generation";

// The conntrack zone of the ACK that opens a connection beside NAT, the packet priority that selects it, and
// the priority of the chain that does so (server/loader/opening_zone.hpp). The first rule to set a zone wins.
inline constexpr uint16_t kOpeningZone = 63'993;
inline constexpr uint32_t kOpeningPriority = 0xf9f9'f9f9;
inline constexpr int kOpeningHookPriority = -63'993;
// The priority of a reconstructed segment that needs zone 0 despite NOTRACK. Its urgent pointer is that zone.
inline constexpr uint32_t kClientZonePriority = 0xf9f9'f9f8;

// Has the index of the service interface. libbpf binds it to every program.
#define SYNTICK_OWNER_SECTION ".rodata.owner"

// A socket that must yield its tuple to a new handshake, and that an RST did not remove.
struct StaleSocket {
  Flow flow;        // from the client to the socket
  int64_t time_ms;  // CLOCK_BOOTTIME
};

}  // namespace syntick::server
