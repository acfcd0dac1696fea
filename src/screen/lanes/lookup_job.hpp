// The input and output of the vector code that looks segments up.
#pragma once

#include "cookie/keys.hpp"
#include "directory/table.hpp"
#include "responder/lanes/prefetch_queue.hpp"
#include "screen/recent_handshakes.hpp"

namespace syntick {

inline constexpr uint32_t kMaxLookupStep = 32;

// The output arrays have one element or bit for each packet, and room up to the next multiple of
// kMaxLookupStep.
struct LookupJob {
  const PacketView* packets;  // segments of one family with minimal IP headers, padded likewise
  uint32_t count;
  const LiveKeys* keys;
  const SipKey* hash_key;
  const directory::Bucket* sessions;
  const SharedWord<uint32_t>* summary;
  uint32_t session_bucket_mask;
  const RecentHandshakes* handshakes;
  PrefetchQueue* prefetch_queue;

  uint32_t* fingerprints[2];  // the low and the high halves
  uint8_t* session_bits;      // the directory has the flow, or one time in 2^27 another with the same tag
  uint8_t* handshake_bits;    // RecentHandshakes may have it
  uint8_t* cookie_bits;       // a live key's 27 zero bits check
};

template <bool kIsIpv4>
void look_up_with_avx2(const LookupJob& job);
template <bool kIsIpv4>
void look_up_with_avx512(const LookupJob& job);

// Clears in `bits` the packets that lack a live key's 27 zero bits for a SYN with their own sequence number.
// `packets` is as in LookupJob.
template <bool kIsIpv4>
void match_keepalives_with_avx2(const LiveKeys& keys, const PacketView* packets, uint32_t count,
                                uint64_t* bits);
template <bool kIsIpv4>
void match_keepalives_with_avx512(const LiveKeys& keys, const PacketView* packets, uint32_t count,
                                  uint64_t* bits);

}  // namespace syntick
