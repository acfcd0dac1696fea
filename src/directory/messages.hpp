// The messages of a feed, as docs/forwarding.md defines them. Times are on the publisher's monotonic clock.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <stdexcept>
#include <variant>
#include <vector>

#include "directory/abi.hpp"
#include "directory/claim.hpp"

namespace syntick::directory {

inline constexpr uint8_t kFeedVersion = 1;
inline constexpr size_t kMaxBodySize = 16'000;  // a message fits one TLS record

// A feed is unusable. The message names the cause.
class FeedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The first message, and only that.
struct Hello {
  int64_t time_ms;
  Endpoint endpoint;  // of the publisher's socket, so that no other server's feed passes for this one
  uint16_t mtu;       // of the publisher's route to the subscriber
  SipKey tunnel_key;  // for the tags of packets that are forwarded to the publisher
  ServerId server_id;
  uint64_t feed_id = 0;  // random, and new for each process

  bool operator==(const Hello&) const = default;
};

// All claims up to `time_ms` have been sent. The first one ends the snapshot.
struct Checkpoint {
  int64_t time_ms;
  bool is_accepting;         // the publisher takes completions that others hand off
  int64_t unix_time_ms = 0;  // the publisher's wall clock at `time_ms`
  bool has_route = false;    // the router sends it traffic, as far as it knows, and it is not leaving

  bool operator==(const Checkpoint&) const = default;
};

// Only filters use these: the publisher's list of peers, and its handshakes with Linux's own number.
using FilterMessage = std::variant<std::vector<Endpoint>, std::vector<LinuxHandshake>>;

// Numbers the claims and checkpoint messages that follow, so that a reader applies each once and in order,
// whether it comes from its publisher or from a relay. A snapshot precedes the first position.
struct Position {
  uint64_t feed_id;
  uint32_t sequence;  // of the next message; it wraps around
  bool is_relayed = false;
  uint16_t delay_ms = 0;  // in the relay

  bool operator==(const Position&) const = default;
};
inline constexpr size_t kPositionSize = 18;

// Negative if `sequence` precedes `other`.
inline int32_t compare_sequences(uint32_t sequence, uint32_t other) {
  return static_cast<int32_t>(sequence - other);
}

// All that a subscriber may send. A connection starts with no flag.
struct Request {
  bool is_paused = false;    // the subscriber gets this feed from a relay
  bool needs_relay = false;  // the publisher is to relay its group's feeds
  bool is_poll = false;   // a paused feed is to send what it has from `sequence` on, or else its next changes
  uint32_t sequence = 0;  // also where the feed resumes if this ends its pause

  bool is_idle() const { return is_paused && !needs_relay; }
  bool operator==(const Request&) const = default;
};
using RequestBytes = std::array<uint8_t, 5>;

using Message = std::variant<Hello, std::vector<Claim>, Checkpoint, FilterMessage, Position>;
using Bytes = std::vector<uint8_t>;

void append_hello(Bytes& output, const Hello& hello);
// Returns the number of messages that the claims need. An age beyond 49 days is cut to that.
uint32_t append_claims(Bytes& output, std::span<const Claim> claims, int64_t now_ms);
void append_checkpoint(Bytes& output, const Checkpoint& checkpoint);
// One message, which replaces the previous list.
void append_peer_list(Bytes& output, std::span<const Endpoint> peers);
void append_handshakes(Bytes& output, std::span<const LinuxHandshake> handshakes);
void append_position(Bytes& output, const Position& position);

RequestBytes encode_request(const Request& request);
// Throws FeedError.
Request parse_request(const RequestBytes& bytes);

// Splits one connection's stream into messages.
class FeedParser {
 public:
  // Call take_message() until it returns nothing first, which leaves less than one message in the buffer.
  void add_input(std::span<const uint8_t> input);
  // Nothing if more input is needed. Throws FeedError, and then returns no part of the malformed message.
  std::optional<Message> take_message();
  // Of the message that take_message() has just returned.
  std::span<const uint8_t> get_message_bytes() const {
    return std::span(buffer_).subspan(offset_ - message_size_, message_size_);
  }

 private:
  Bytes buffer_;
  size_t offset_ = 0;
  size_t message_size_ = 0;
  bool has_hello_ = false;
};

}  // namespace syntick::directory
