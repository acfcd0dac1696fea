#include "admission/initial_timestamp.hpp"

#include <optional>

namespace syntick {

// A zero echo has lost the exact MSS and the ECN bit, which are the top of the SYN-ACK's timestamp. The
// values that one profile allows span less than 2^31, so the latest of them is not before any other.
uint32_t find_initial_timestamp(const LiveKeys& keys, const Segment& completion, const Handshake& handshake) {
  if (!handshake.has_timestamps || completion.options.timestamp_echo != 0) {
    return completion.options.timestamp_echo;
  }
  const uint64_t hash =
      hash_flow(keys.keys[handshake.live_key_index].hash_key, completion.flow, completion.sequence - 1);
  const uint32_t server_mss = handshake.server.get_mss(completion.flow.is_ipv4());
  std::optional<uint32_t> latest_timestamp;
  for (uint32_t mss = handshake.client_mss; mss <= server_mss; ++mss) {
    for (const uint32_t flags : {0, kEce | kCwr}) {
      const SynOffer<uint32_t> offer{.mss = mss,
                                     .window_scale = handshake.client_window_scale,
                                     .sack_permitted = handshake.sack_permitted,
                                     .has_timestamps = 1,
                                     .timestamp_value = 0,
                                     .tcp_flags = flags};
      const auto cookie = encode_cookie<ScalarLanes, uint32_t>(hash, hash >> 32, offer, server_mss);
      if (cookie.profile_index != handshake.profile_index) continue;
      if (!latest_timestamp || is_before(*latest_timestamp, cookie.timestamp))
        latest_timestamp = cookie.timestamp;
    }
  }
  // The tag may also have held a refinement of the profile.
  const uint32_t tag_mask =
      handshake.client_window_scale == kNoWindowScale ? 0 : (1U << kTimestampTagBits) - 1;
  return latest_timestamp.value_or(0) | tag_mask;  // none if the client has altered its profile
}

}  // namespace syntick
