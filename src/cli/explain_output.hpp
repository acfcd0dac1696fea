// The output of `syntick explain`, as text or JSON lines.
#pragma once

#include "explain/connections.hpp"

namespace syntick {

void print_packet_text(const CapturedPacket& captured, const Explanation& explanation);
void print_packet_json(const CapturedPacket& captured, const Explanation& explanation);

void print_connection_text(const ConnectionSummary& summary);
void print_connection_json(const ConnectionSummary& summary);

}  // namespace syntick
