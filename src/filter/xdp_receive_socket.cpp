#include "filter/xdp_receive_socket.hpp"

#include <system_error>
#include <vector>

#include "base/log.hpp"
#include "filter/xdp_device.hpp"

namespace syntick {
namespace {

constexpr uint32_t kReceiveRingSize = 4096;
constexpr uint32_t kTransmitRingSize = 1024;

std::unique_ptr<XdpSocket> open_socket(const Interface& interface, uint32_t queue_index, bool is_zero_copy) {
  // In zero-copy mode the driver receives session packets into these frames too. It must never run out, not
  // even while a paused worker leaves its rings full, so it gets enough for its own receive and send rings.
  const uint32_t driver_frame_count = is_zero_copy ? 2 * std::max(get_driver_ring_size(interface), 2048U) : 0;
  const bool has_large_frames = is_zero_copy && get_mtu(interface) > 1600;
  return std::make_unique<XdpSocket>(
      XdpSocketOptions{.interface_name = interface.name,
                       .queue_index = queue_index,
                       .is_zero_copy = is_zero_copy,
                       .frame_count = kReceiveRingSize + kTransmitRingSize + driver_frame_count,
                       .frame_size = has_large_frames ? 4096U : 2048U,
                       .receive_ring_size = kReceiveRingSize,
                       .transmit_ring_size = kTransmitRingSize});
}

}  // namespace

std::unique_ptr<XdpSocket> open_receive_socket(const Interface& interface, uint32_t queue_index,
                                               bool prefers_zero_copy) {
  std::unique_ptr<XdpSocket> socket;
  try {
    socket = open_socket(interface, queue_index, prefers_zero_copy);
  } catch (const std::system_error& error) {
    if (!prefers_zero_copy || error.code() == std::errc::device_or_resource_busy) throw;
    if (queue_index == 0)
      log_info("{} uses copy mode; zero-copy gave: {}", interface.name, error.code().message());
    socket = open_socket(interface, queue_index, false);
  }
  const XdpSocketOptions& options = socket->get_options();
  std::vector<uint64_t> offsets(options.frame_count);
  for (size_t index = 0; index < offsets.size(); ++index) offsets[index] = index * options.frame_size;
  socket->refill_frames(offsets);
  return socket;
}

}  // namespace syntick
