#include "directory/messages.hpp"

#include <endian.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace syntick::directory {
namespace {

enum MessageType : uint8_t {
  kHelloType = 1,
  kClaimsType,
  kCheckpointType,
  kPeerListType,
  kHandshakesType,
  kPositionType
};
enum ClaimFlag : uint8_t { kClosedClaim = 1, kIpv6Claim = 2 };

constexpr size_t kHeaderSize = 3;
// Above a forwarded packet of a client with the usual MTU, so that sending it discovers the path's MTU.
constexpr size_t kHelloSize = 1600;
constexpr size_t kMinClaimSize = 21;
constexpr size_t kMaxClaimSize = 45;
constexpr size_t kMaxPeerListSize = 19 * kOwnerCount;
constexpr uint64_t kMaxTimeMs = uint64_t{1} << 48;

void append_integer(Bytes& output, uint64_t value, int size) {
  while (--size >= 0) output.push_back(value >> 8 * size);
}

void append_address(Bytes& output, const Address& address, size_t size) {
  const auto* end = reinterpret_cast<const uint8_t*>(std::end(address.words));
  output.insert(output.end(), end - size, end);
}

void append_flow(Bytes& output, uint8_t flags, const Flow& flow) {
  output.push_back(flags | (flow.is_ipv4() ? 0 : kIpv6Claim));
  append_address(output, flow.source, flow.is_ipv4() ? 4 : 16);
  append_address(output, flow.destination, flow.is_ipv4() ? 4 : 16);
  append_integer(output, flow.source_port, 2);
  append_integer(output, flow.destination_port, 2);
}

void append_message(Bytes& output, MessageType type, const auto& append_body) {
  const size_t start = output.size();
  output.insert(output.end(), {type, 0, 0});
  append_body(start + kHeaderSize);
  store_be16(&output[start + 1], output.size() - start - kHeaderSize);
}

class BodyReader {
 public:
  BodyReader(std::span<const uint8_t> body, const char* name)
      : rest_(body), name_(name), size_(body.size()) {}

  size_t get_remaining_size() const { return rest_.size(); }
  bool is_done() const { return rest_.empty(); }

  const uint8_t* take_bytes(size_t size) {
    if (size > rest_.size()) throw_truncation_error();
    return std::exchange(rest_, rest_.subspan(size)).data();
  }
  uint64_t take_integer(size_t size) {
    uint64_t value = 0;
    std::memcpy(&value, take_bytes(size), size);
    return be64toh(value) >> (64 - 8 * size);
  }
  uint64_t take_bounded(size_t size, const char* field, uint64_t maximum) {
    const uint64_t value = take_integer(size);
    if (value > maximum) throw_range_error(field, value, maximum);
    return value;
  }
  int64_t take_time_ms() { return take_bounded(8, "time_ms", kMaxTimeMs); }
  uint16_t take_word() { return take_integer(2); }
  Address take_address(bool is_ipv6) {
    return is_ipv6 ? Address::load_ipv6(take_bytes(16)) : Address::load_ipv4(take_bytes(4));
  }
  Flow take_flow(bool is_ipv6) {
    const Flow flow{take_address(is_ipv6), take_address(is_ipv6), take_word(), take_word()};
    if (is_ipv6 && (flow.source.is_ipv4() || flow.destination.is_ipv4()))
      throw FeedError(fmt::format("a {} message has an IPv4-mapped address in an IPv6 flow", name_));
    return flow;
  }

 private:
  // Out of line, so that the functions above are inlined.
  [[noreturn, gnu::noinline]] void throw_truncation_error() const {
    throw FeedError(fmt::format("a {} message of {} bytes is truncated", name_, size_));
  }
  [[noreturn, gnu::noinline]] void throw_range_error(const char* field, uint64_t value,
                                                     uint64_t maximum) const {
    throw FeedError(
        fmt::format("a {} message has {} {}, above the maximum of {}", name_, field, value, maximum));
  }

  std::span<const uint8_t> rest_;
  const char* name_;
  size_t size_;
};

Hello parse_hello(BodyReader reader) {
  if (const uint64_t version = reader.take_integer(1); version != kFeedVersion) {
    throw FeedError(
        fmt::format("the feed has version {}, and this program reads version {}; upgrade the older node",
                    version, kFeedVersion));
  }
  return {reader.take_time_ms(),
          {reader.take_address(true), reader.take_word()},
          reader.take_word(),
          {reader.take_integer(8), reader.take_integer(8)},
          static_cast<ServerId>(reader.take_integer(3)),
          reader.take_integer(8)};
}

[[gnu::flatten]] std::vector<Claim> parse_claims(BodyReader reader) {
  const int64_t time_ms = reader.take_time_ms();
  std::vector<Claim> claims;
  claims.reserve(reader.get_remaining_size() / kMinClaimSize);
  while (!reader.is_done()) {
    const uint64_t flags = reader.take_bounded(1, "flags", kClosedClaim | kIpv6Claim);
    const Flow flow = reader.take_flow((flags & kIpv6Claim) != 0);
    claims.push_back({flow, (flags & kClosedClaim) != 0,
                      time_ms - static_cast<int64_t>(reader.take_integer(4)),
                      static_cast<uint32_t>(reader.take_integer(4))});
  }
  return claims;
}

Checkpoint parse_checkpoint(BodyReader reader) {
  const int64_t time_ms = reader.take_time_ms();
  const auto flags = reader.take_bounded(1, "the flags", 3);
  const Checkpoint checkpoint{time_ms, (flags & 1) != 0, reader.take_time_ms(), (flags & 2) != 0};
  if (!reader.is_done()) throw FeedError("a checkpoint message has more than 17 bytes");
  return checkpoint;
}

bool take_ipv6_flag(BodyReader& reader) {
  return (reader.take_bounded(1, "flags", kIpv6Claim) & kIpv6Claim) != 0;
}

FilterMessage parse_peer_list(BodyReader reader) {
  std::vector<Endpoint> peers;
  while (!reader.is_done())
    peers.push_back({reader.take_address(take_ipv6_flag(reader)), reader.take_word()});
  return peers;
}

FilterMessage parse_handshakes(BodyReader reader) {
  std::vector<LinuxHandshake> handshakes;
  while (!reader.is_done()) {
    const bool is_ipv6 = take_ipv6_flag(reader);
    handshakes.push_back({reader.take_flow(is_ipv6), static_cast<uint32_t>(reader.take_integer(4))});
  }
  return handshakes;
}

Position parse_position(BodyReader reader) {
  const Position position{reader.take_integer(8), static_cast<uint32_t>(reader.take_integer(4)),
                          reader.take_bounded(1, "flags", 1) != 0, reader.take_word()};
  if (!reader.is_done()) throw FeedError("a position message has more than 15 bytes");
  return position;
}

}  // namespace

void append_hello(Bytes& output, const Hello& hello) {
  append_message(output, kHelloType, [&](size_t start) {
    output.push_back(kFeedVersion);
    append_integer(output, hello.time_ms, 8);
    append_address(output, hello.endpoint.address, 16);
    append_integer(output, hello.endpoint.port, 2);
    append_integer(output, hello.mtu, 2);
    append_integer(output, hello.tunnel_key.low, 8);
    append_integer(output, hello.tunnel_key.high, 8);
    append_integer(output, hello.server_id, 3);
    append_integer(output, hello.feed_id, 8);
    output.resize(start + kHelloSize);
  });
}

uint32_t append_claims(Bytes& output, std::span<const Claim> claims, int64_t now_ms) {
  uint32_t count = 0;
  for (auto claim = claims.begin(); claim != claims.end(); ++count) {
    append_message(output, kClaimsType, [&](size_t start) {
      append_integer(output, now_ms, 8);
      for (; claim != claims.end() && output.size() - start + kMaxClaimSize <= kMaxBodySize; ++claim) {
        append_flow(output, claim->is_closed ? kClosedClaim : 0, claim->flow);
        append_integer(output, std::clamp<int64_t>(now_ms - claim->open_time_ms, 0, UINT32_MAX), 4);
        append_integer(output, claim->rank, 4);
      }
    });
  }
  return count;
}

void append_checkpoint(Bytes& output, const Checkpoint& checkpoint) {
  append_message(output, kCheckpointType, [&](size_t) {
    append_integer(output, checkpoint.time_ms, 8);
    output.push_back((checkpoint.is_accepting ? 1 : 0) | (checkpoint.has_route ? 2 : 0));
    append_integer(output, checkpoint.unix_time_ms, 8);
  });
}

void append_peer_list(Bytes& output, std::span<const Endpoint> peers) {
  append_message(output, kPeerListType, [&](size_t) {
    for (const Endpoint& endpoint : peers) {
      output.push_back(endpoint.address.is_ipv4() ? 0 : kIpv6Claim);
      append_address(output, endpoint.address, endpoint.address.is_ipv4() ? 4 : 16);
      append_integer(output, endpoint.port, 2);
    }
  });
}

void append_handshakes(Bytes& output, std::span<const LinuxHandshake> handshakes) {
  while (!handshakes.empty()) {
    const size_t count = std::min(handshakes.size(), kMaxBodySize / kMaxClaimSize);
    append_message(output, kHandshakesType, [&](size_t) {
      for (const auto& [flow, sequence] : handshakes.first(count)) {
        append_flow(output, 0, flow);
        append_integer(output, sequence, 4);
      }
    });
    handshakes = handshakes.subspan(count);
  }
}

void append_position(Bytes& output, const Position& position) {
  append_message(output, kPositionType, [&](size_t) {
    append_integer(output, position.feed_id, 8);
    append_integer(output, position.sequence, 4);
    output.push_back(position.is_relayed ? 1 : 0);
    append_integer(output, position.delay_ms, 2);
  });
}

RequestBytes encode_request(const Request& request) {
  RequestBytes bytes{static_cast<uint8_t>((request.is_paused ? 1 : 0) | (request.needs_relay ? 2 : 0) |
                                          (request.is_poll ? 4 : 0))};
  store_be32(&bytes[1], request.sequence);
  return bytes;
}

Request parse_request(const RequestBytes& bytes) {
  BodyReader reader(bytes, "request");
  const uint64_t flags = reader.take_bounded(1, "flags", 7);
  return {(flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0,
          static_cast<uint32_t>(reader.take_integer(4))};
}

void FeedParser::add_input(std::span<const uint8_t> input) {
  buffer_.erase(buffer_.begin(), buffer_.begin() + std::exchange(offset_, 0));
  buffer_.insert(buffer_.end(), input.begin(), input.end());
}

std::optional<Message> FeedParser::take_message() {
  const std::span<const uint8_t> input = std::span(buffer_).subspan(offset_);
  if (input.empty()) {
    buffer_ = Bytes();  // hundreds of idle feeds must not keep their snapshots' buffers
    offset_ = 0;
  }
  if (input.size() < kHeaderSize) return std::nullopt;
  const uint8_t type = input[0];
  const size_t size = load_be16(&input[1]);
  if (type < kHelloType || type > kPositionType)
    throw FeedError(fmt::format("a message has the unknown type {}", type));
  if (const size_t max_size = type == kPeerListType ? kMaxPeerListSize : kMaxBodySize; size > max_size)
    throw FeedError(fmt::format("a message has {} bytes, above the maximum of {}", size, max_size));
  if (has_hello_ == (type == kHelloType))
    throw FeedError(has_hello_ ? "the feed has a second hello message"
                               : "the feed starts without a hello message");
  if (input.size() < kHeaderSize + size) return std::nullopt;
  const std::span<const uint8_t> body = input.subspan(kHeaderSize, size);
  message_size_ = kHeaderSize + size;
  offset_ += message_size_;
  has_hello_ = true;
  if (type == kHelloType) return parse_hello({body, "hello"});
  if (type == kClaimsType) return parse_claims({body, "claims"});
  if (type == kPeerListType) return parse_peer_list({body, "peer list"});
  if (type == kHandshakesType) return parse_handshakes({body, "handshakes"});
  if (type == kPositionType) return parse_position({body, "position"});
  return parse_checkpoint({body, "checkpoint"});
}

}  // namespace syntick::directory
