// Says which key issued a completion's cookie, or why the completion does not validate.
#pragma once

#include <map>

#include "keyring/schedule.hpp"
#include "responder/responder.hpp"

namespace syntick {

enum class CookieStatus : uint8_t {
  kValid,
  kExpired,       // issued in a slot that is no longer live
  kFromFuture,    // issued in a slot that is not live yet
  kRetiredKey,    // issued with a key that has expired
  kBadTimestamp,  // the acknowledgement number checks, but the timestamp echo does not
  kLaterSegment,  // the cookie is genuine, but this is not the client's first byte
  kUnknown,
};

std::string_view get_name(CookieStatus status);

// Which key and slot a cookie came from, and what it says.
struct CookieOrigin {
  Fingerprint fingerprint;
  int64_t slot;
  int64_t min_age_ms;  // since the slot's end; negative if the slot has not ended
  int64_t max_age_ms;  // since the slot's start
  Handshake handshake;
};

struct Diagnosis {
  CookieStatus status;
  std::optional<CookieOrigin> origin{};
};

class CookieDiagnoser {
 public:
  // Slots this far from a packet's time are tried, which covers a clock in the wrong time zone.
  static constexpr int64_t kSearchedSlotCount = 750;

  CookieDiagnoser(Keyring keyring, const Responder& responder)
      : keyring_(std::move(keyring)), responder_(responder) {}

  // As a node with this keyring selects them at that time.
  LiveKeys get_live_keys(int64_t unix_time_ms);
  Diagnosis diagnose_completion(const Segment& completion, int64_t unix_time_ms);

 private:
  const SipKey& get_slot_key(size_t key_index, int64_t slot);
  std::optional<Diagnosis> search_slots(const Segment& completion, int64_t unix_time_ms);
  CookieOrigin describe_origin(const SlotKey& key, const Handshake& handshake, int64_t unix_time_ms) const;

  Keyring keyring_;
  const Responder& responder_;
  KeySelection selection_{};
  std::map<std::pair<size_t, int64_t>, SipKey> slot_keys_;
};

}  // namespace syntick
