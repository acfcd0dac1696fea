#include "peer_trunk/peer_trunk.hpp"

#include <linux/if_tun.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "base/tun_device.hpp"
#include "frames/interface_guard.hpp"
#include "gateway/node_frames.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kSourceOffset = 12;
constexpr uint32_t kDestinationOffset = 16;
constexpr int kMaxFramesPerRound = 4096;
constexpr auto kIdleInterval = std::chrono::milliseconds(100);

using Frame = std::array<uint8_t, 2048>;

// The same as in lab/runner/peer_network.py.
MacAddress make_mac_address(uint64_t node_index) {
  return MacAddress{0x0202 | (node_index >> 8) << 32 | (node_index & 0xff) << 40};
}

bool is_ipv4_packet(PacketView packet) {
  return packet.size != 0 && fits_link(packet) && packet.data[0] >> 4 == 4;
}

}  // namespace

PeerTrunk::PeerTrunk(const PeerTrunkConfig& config)
    : config_(config), socket_(config.listen), writer_(socket_, config.format, config.datagrams_per_send) {
  enter_network_namespace(config.namespace_path);
  require_lab_namespace();
  std::string name = config.interface_name;
  device_ = create_tun_device(name, IFF_TAP);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) run_round();
  });
}

std::map<std::string, uint64_t> PeerTrunk::read_counters() const {
  return {{"sent", sent_.get()},
          {"received", received_.get()},
          {"unroutable", unroutable_.get()},
          {"socket_drops", socket_.read_drop_count()}};
}

// A busy trunk sleeps between rounds, so that its packets share datagrams.
void PeerTrunk::run_round() {
  const auto start = std::chrono::steady_clock::now();
  const bool has_received = receive_packets();
  if (send_frames() || has_received) {
    std::this_thread::sleep_until(start + std::chrono::microseconds(config_.flush_interval_us));
    return;
  }
  std::array<pollfd, 2> inputs{{{socket_.get_descriptor(), POLLIN, 0}, {device_.get(), POLLIN, 0}}};
  wait_for_input(inputs, kIdleInterval);
}

bool PeerTrunk::send_frames() {
  int count = 0;
  for (Frame frame; count < kMaxFramesPerRound; ++count) {
    const ssize_t size = read(device_.get(), frame.data(), frame.size());
    if (size <= 0) break;
    const PacketView packet = find_frame_packet(std::span(frame).first(size));
    if (!is_ipv4_packet(packet)) continue;
    const uint32_t index = find_node_index(packet.data + kDestinationOffset);
    // The switch floods the first frames for a local node.
    if (index == config_.trunks.size() || config_.trunks[index] == config_.listen) continue;
    writer_.write_packet(config_.trunks[index], packet);
    sent_.add();
  }
  writer_.flush_packets();
  return count != 0;
}

bool PeerTrunk::receive_packets() {
  size_t count = 0;
  while (count < kMaxFramesPerRound && reader_.receive_datagrams()) {
    while (const TunnelBatch* batch = reader_.read_batch()) {
      count += batch->packets.size();
      for (const PacketView packet : batch->packets) {
        const size_t node_count = config_.trunks.size();
        const uint32_t source =
            is_ipv4_packet(packet) ? find_node_index(packet.data + kSourceOffset) : node_count;
        if (source == node_count || config_.trunks[source] != batch->peer) {
          unroutable_.add();
          continue;
        }
        Frame frame;
        const uint32_t size = write_node_frame(packet, make_mac_address(source), frame.data());
        store_mac_address(frame.data(), make_mac_address(find_node_index(packet.data + kDestinationOffset)));
        (write(device_.get(), frame.data(), size) == size ? received_ : unroutable_).add();
      }
    }
    if (reader_.is_drained()) break;
  }
  return count != 0;
}

uint32_t PeerTrunk::find_node_index(const uint8_t* ipv4_address) const {
  return std::min<uint32_t>(load_be32(ipv4_address) - ntohl(config_.first_node_address.words[3]),
                            config_.trunks.size());
}

}  // namespace syntick::lab
