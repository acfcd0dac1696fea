// Empties one of a filter's transmit rings, and checks and counts the replies to the flood. For one thread.
//
// The flood has no marker. Its frames are recognized by derive_sequence(), which one real frame in 2^32 also
// matches.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/counter.hpp"
#include "keyring/reader.hpp"
#include "memif/sender.hpp"

namespace syntick::lab {

inline constexpr uint32_t kMemifReceiveCount = 256;

enum class FrameKind : uint8_t {
  kFloodReply,     // a SYN-ACK for a forged SYN, with the right addresses, sizes and checksums
  kWrongReply,     // one with a defect
  kPassedSyn,      // a forged SYN or SYN-ACK, on its way to a server
  kPassedSegment,  // a forged ACK or RST
  kOther,
};

struct MemifReceiverCounters {
  Counter flood_replies;
  Counter wrong_replies;
  Counter passed_flood_frames;
  Counter passed_segments;  // of those
  Counter other_frames;
  Counter valid_cookies;  // of a sample of the flood's replies
  Counter invalid_cookies;
};

class alignas(64) MemifReceiver {
 public:
  // `frame` is valid during the call.
  using FrameHandler = std::function<void(FrameKind kind, std::span<const uint8_t> frame)>;

  // Validates no cookies without `keys`.
  MemifReceiver(const MemifRing& ring, LinkAddresses addresses, std::optional<KeyReader> keys = std::nullopt);

  // Takes up to kMemifReceiveCount frames, and returns their number. Calls `handle_frame` for all but the
  // replies.
  uint32_t receive_frames(const FrameHandler& handle_frame);

  const MemifReceiverCounters& get_counters() const { return counters_; }

 private:
  void handle_other_frame(std::span<const uint8_t> frame, const FrameHandler& handle_frame);
  void validate_cookie(PacketView packet);

  MemifRing ring_;
  uint8_t mac_addresses_[2 * kMacAddressSize]{};  // of a reply
  std::optional<KeyReader> keys_;
  uint32_t tail_ = 0;
  MemifReceiverCounters counters_;
};

}  // namespace syntick::lab
