// The request/response protocol between `syntick-lab clients` and `syntick-lab server --app game`.
//
// A request is: request size (4 bytes, big endian, header included), response size (4 bytes), body.
// Its response has no header. It is the pseudo-random stream seeded with the digest of the whole request.
// Requests may be pipelined and are answered in order.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "model/random.hpp"
#include "packet/bytes.hpp"

namespace syntick::lab {

inline constexpr uint32_t kGameHeaderSize = 8;
inline constexpr uint32_t kMaxGameMessageSize = 1 << 26;

// Writes the bytes of the pseudo-random stream `seed` that start at `offset`.
inline void write_stream_bytes(uint64_t seed, uint32_t offset, std::span<uint8_t> output) {
  for (size_t written = 0; written < output.size();) {
    const size_t position = offset + written;
    const uint64_t word = mix_bits(seed + position / 8 * kGoldenRatio);
    if (position % 8 == 0 && output.size() - written >= 8) {
      store_raw(&output[written], word);
      written += 8;
    } else {
      output[written++] = static_cast<uint8_t>(word >> position % 8 * 8);
    }
  }
}

// `output` is the whole request and holds at least kGameHeaderSize bytes.
inline void write_game_request(uint64_t seed, uint32_t response_size, std::span<uint8_t> output) {
  write_stream_bytes(seed, 0, output);
  store_be32(output.data(), static_cast<uint32_t>(output.size()));
  store_be32(output.data() + 4, response_size);
}

// The contribution to a request's digest of `bytes`, which start at `offset` in the request. The digest is
// the sum of the contributions, however the request is split. Odd multipliers make every byte change it.
inline uint64_t digest_request_bytes(uint32_t offset, std::span<const uint8_t> bytes) {
  uint64_t digest = 0;
  for (size_t read = 0; read < bytes.size();) {
    const size_t position = offset + read;
    const uint64_t multiplier = mix_bits(position / 8 + kGoldenRatio) | 1;
    if (position % 8 == 0 && bytes.size() - read >= 8) {
      digest += load_raw<uint64_t>(&bytes[read]) * multiplier;
      read += 8;
    } else {
      digest += (uint64_t{bytes[read++]} << position % 8 * 8) * multiplier;
    }
  }
  return digest;
}

// The response is write_stream_bytes(digest, 0, ...) for `size` bytes.
struct GameResponse {
  uint64_t digest;
  uint32_t size;
};

// Splits a byte stream into requests without buffering it.
class GameRequestParser {
 public:
  // Consumes bytes from the front of `input`, up to the end of one request, and returns that request's
  // response if it is complete. After an invalid header it discards all input.
  std::optional<GameResponse> parse_request(std::span<const uint8_t>& input) {
    while (offset_ < kGameHeaderSize && !input.empty()) {
      uint32_t& field = offset_ < 4 ? request_size_ : response_size_;
      field = field << 8 | input.front();
      consume_bytes(input, 1);
    }
    if (has_failed()) input = {};
    if (offset_ < kGameHeaderSize || has_failed()) return std::nullopt;
    consume_bytes(input, std::min<size_t>(input.size(), request_size_ - offset_));
    if (offset_ < request_size_) return std::nullopt;
    const GameResponse response{digest_, response_size_};
    *this = {};
    return response;
  }

  bool has_failed() const {
    return offset_ >= kGameHeaderSize &&
           (request_size_ < kGameHeaderSize || std::max(request_size_, response_size_) > kMaxGameMessageSize);
  }

 private:
  void consume_bytes(std::span<const uint8_t>& input, size_t count) {
    digest_ += digest_request_bytes(offset_, input.first(count));
    offset_ += static_cast<uint32_t>(count);
    input = input.subspan(count);
  }

  uint64_t digest_ = 0;
  uint32_t offset_ = 0;
  uint32_t request_size_ = 0;
  uint32_t response_size_ = 0;
};

}  // namespace syntick::lab
