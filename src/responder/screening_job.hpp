// The input and output of the vector code that finds the SYNs to shed.
#pragma once

#include "responder/reply_shares.hpp"
#include "responder/responder.hpp"

namespace syntick {

// All but the first are for a SYN to a service, and the last three for one from an unproven source.
enum class Screening : uint8_t { kUnscreened, kMaybeProven, kSelected, kUnselected, kShed };

// The arrays are indexed like `packets`. Packets after the last whole vector stay kUnscreened.
struct ScreeningJob {
  const PacketView* packets;
  uint32_t count;
  const ServiceSet* services;
  const ProvenSources* sources;
  const ReplyShares* shares;
  Selection selection;  // of the unproven sources
  uint32_t first_salt;  // of the random draws
  bool should_classify_sources;

  uint8_t* service_indexes;
  uint8_t* probe_flags;
  Screening* screenings;
  uint32_t* source_hashes;  // the low half of ProvenSources::hash_source()
};

}  // namespace syntick
