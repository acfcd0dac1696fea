#pragma once

#include <utility>

#include "base/counter.hpp"

namespace syntick::lab {

// One worker's live figures, for progress events. The records are the authority for a verdict.
struct alignas(64) ClientCounters {
  Counter attempts;
  Counter attempts_succeeded;
  Counter attempts_late;
  Counter attempts_failed;
  Counter probes;
  Counter probes_succeeded;
  Counter bots;
  Counter bots_connected;
  Counter requests;
  Counter responses;
  Counter broken_connections;
  Counter half_accepted;
  Counter packets_sent;
  Counter packets_received;
  Counter forged_syn_acks;
  Counter forged_syn_acks_checked;
  Counter invalid_packets;
  Counter socket_drops;
  Counter sessions_open;
  Counter sessions_failed;
  Counter connections_open;
  Counter handshakes_in_flight;
};

inline void decrement_gauge(Counter& gauge) { gauge.set(gauge.get() - 1); }

inline constexpr std::pair<const char*, Counter ClientCounters::*> kClientCounterNames[] = {
    {"attempts", &ClientCounters::attempts},
    {"attempts_succeeded", &ClientCounters::attempts_succeeded},
    {"attempts_late", &ClientCounters::attempts_late},
    {"attempts_failed", &ClientCounters::attempts_failed},
    {"probes", &ClientCounters::probes},
    {"probes_succeeded", &ClientCounters::probes_succeeded},
    {"bots", &ClientCounters::bots},
    {"bots_connected", &ClientCounters::bots_connected},
    {"requests", &ClientCounters::requests},
    {"responses", &ClientCounters::responses},
    {"broken_connections", &ClientCounters::broken_connections},
    {"half_accepted", &ClientCounters::half_accepted},
    {"packets_sent", &ClientCounters::packets_sent},
    {"packets_received", &ClientCounters::packets_received},
    {"forged_syn_acks", &ClientCounters::forged_syn_acks},
    {"forged_syn_acks_checked", &ClientCounters::forged_syn_acks_checked},
    {"invalid_packets", &ClientCounters::invalid_packets},
    {"socket_drops", &ClientCounters::socket_drops},
    {"sessions_open", &ClientCounters::sessions_open},
    {"sessions_failed", &ClientCounters::sessions_failed},
    {"connections_open", &ClientCounters::connections_open},
    {"handshakes_in_flight", &ClientCounters::handshakes_in_flight},
};

}  // namespace syntick::lab
