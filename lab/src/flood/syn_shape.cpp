#include "flood/syn_shape.hpp"

#include <fmt/core.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/errors.hpp"

namespace syntick::lab {
namespace {

uint32_t check_size(std::string_view name, size_t size, uint32_t maximum, uint32_t unit) {
  if (size > maximum || size % unit != 0)
    throw InputError(fmt::format("{} is {}; expected a multiple of {} up to {}", name, size, unit, maximum));
  return size;
}

}  // namespace

SynShape::SynShape(const nlohmann::json& command)
    : ip_options_size_(
          check_size("ip_options_size", command.value("ip_options_size", 0U), kMaxIpOptionsSize, 8)),
      payload_(check_size("payload_size", command.value("payload_size", 0U), kMaxPayloadSize, 1), 'x') {
  for (const auto& bytes : command.value("tcp_options", std::vector<std::vector<uint8_t>>{})) {
    EncodedOptions& layout = layouts_.emplace_back();
    layout.size = check_size("the size of a list in tcp_options", bytes.size(), kMaxTcpOptionsSize, 4);
    std::ranges::copy(bytes, layout.bytes);
  }
}

uint32_t SynShape::write_syn(Segment syn, const uint8_t* packet, Random& random, uint8_t* output) const {
  EncodedOptions options{{}, syn.payload_offset - syn.tcp_offset - kTcpHeaderSize};
  std::memcpy(options.bytes, packet + syn.tcp_offset + kTcpHeaderSize, options.size);
  if (!layouts_.empty()) options = layouts_[random.draw_below(layouts_.size())];
  syn.payload_size = payload_.size();
  const uint32_t size = write_segment(syn, options, payload_.data(), output);
  if (ip_options_size_ != 0) insert_ip_options(syn.flow.is_ipv4(), size, output);
  return size + ip_options_size_;
}

// For IPv6, as a destination options header.
void SynShape::insert_ip_options(bool is_ipv4, uint32_t size, uint8_t* packet) const {
  constexpr uint8_t kDestinationOptions = 60, kPadding = 1;
  const uint32_t header_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  uint8_t* options = packet + header_size;
  std::memmove(options + ip_options_size_, options, size - header_size);
  std::memset(options, is_ipv4 ? kPadding : 0, ip_options_size_);
  if (is_ipv4) {
    packet[0] += ip_options_size_ / 4;
    store_be16(packet + 2, size + ip_options_size_);
    store_be16(packet + 10, 0);
    store_raw(packet + 10, finish_checksum(sum_bytes(packet, header_size + ip_options_size_)));
  } else {
    store_be16(packet + 4, size + ip_options_size_ - header_size);
    options[0] = std::exchange(packet[6], kDestinationOptions);
    options[1] = ip_options_size_ / 8 - 1;
  }
}

}  // namespace syntick::lab
