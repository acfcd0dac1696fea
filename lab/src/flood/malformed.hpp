#pragma once

#include "flood/packet_forger.hpp"

namespace syntick::lab {

enum class Defect : uint8_t { kBadChecksum, kTruncation, kBadOptionLength, kSynFin, kFragment };
inline constexpr uint32_t kDefectCount = 5;

// Gives the valid SYN in `packet` exactly one defect. The packet keeps the size that its IP header declares,
// so the packets after it in a datagram remain readable.
void corrupt_syn(Defect defect, ForgedPacket& packet);

}  // namespace syntick::lab
