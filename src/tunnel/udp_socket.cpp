#include "tunnel/udp_socket.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>

#include "base/clock.hpp"
#include "base/endpoint.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

// The kernel doubles this, which holds about 40 ms of one worker's traffic. Memory is used only as queued.
constexpr int kBufferSize = 32 << 20;

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

void enlarge_buffers(int descriptor) {
  // Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max cap the sizes.
  if (!set_option(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, kBufferSize))
    set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kBufferSize);
  if (!set_option(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, kBufferSize))
    set_option(descriptor, SOL_SOCKET, SO_SNDBUF, kBufferSize);
}

// The kernel's default, a hash, often gives two of a few peers the same socket and leaves another idle.
void steer_by_source_port(int descriptor, uint32_t socket_count) {
  constexpr auto kIpHeader = static_cast<uint32_t>(SKF_NET_OFF);
  std::array<sock_filter, 9> instructions = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeader),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 4, 0, 2),
      BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, kIpHeader),  // X = the IPv4 header's size
      BPF_JUMP(BPF_JMP | BPF_JA, 1, 0, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, 40),  // X = the IPv6 header's size
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, kIpHeader),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, socket_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
                    "cannot share the tunnel port between {} workers", socket_count);
}

}  // namespace

UdpSocket::UdpSocket(const Endpoint& local, bool is_shared) {
  const SocketAddress address(local);
  descriptor_ = FileDescriptor(
      check_system_call(socket(address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot create a UDP socket for {}", format_endpoint(local)));
  const int descriptor = descriptor_.get();
  enlarge_buffers(descriptor);
  // The tunnel works without these two, only with smaller receives and no queue delay readings.
  set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (is_shared) set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  check_system_call(bind(descriptor, address.get(), address.get_size()), "cannot bind UDP {}",
                    format_endpoint(local));
  local_ = syntick::get_local_endpoint(descriptor);
}

std::vector<UdpSocket> UdpSocket::bind_shared(const Endpoint& local, uint32_t count) {
  std::vector<UdpSocket> sockets;
  // The first bind is exclusive, so that it fails instead of joining another process's sockets.
  sockets.emplace_back(local);
  if (count == 1) return sockets;
  const int first_descriptor = sockets.front().get_descriptor();
  set_option(first_descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  while (sockets.size() < count) sockets.push_back(UdpSocket(sockets.front().local_, true));
  steer_by_source_port(first_descriptor, count);
  return sockets;
}

std::vector<UdpSocket> UdpSocket::bind_consecutive(const Address& address, uint32_t count) {
  constexpr int kMaxAttempts = 1000;
  for (int attempt = 1;; ++attempt) {
    std::vector<UdpSocket> sockets;
    sockets.emplace_back(Endpoint{address, 0});
    try {
      while (sockets.size() < count)
        sockets.emplace_back(Endpoint{address, static_cast<uint16_t>(sockets.back().local_.port + 1)});
      return sockets;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use || attempt == kMaxAttempts) throw;
    }
  }
}

UdpSocket::BufferState UdpSocket::read_receive_buffer() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return {values[SK_MEMINFO_RMEM_ALLOC], values[SK_MEMINFO_RCVBUF], values[SK_MEMINFO_DROPS]};
}

void wait_for_input(std::span<pollfd> descriptors, std::chrono::nanoseconds timeout) {
  const int64_t timeout_ns = std::max<int64_t>(timeout.count(), 0);
  const timespec duration{timeout_ns / kNanosecondsPerSecond, timeout_ns % kNanosecondsPerSecond};
  ppoll(descriptors.data(), descriptors.size(), &duration, nullptr);
}

void wait_for_input(const UdpSocket& socket, std::chrono::nanoseconds timeout) {
  pollfd input{socket.get_descriptor(), POLLIN, 0};
  wait_for_input({&input, 1}, timeout);
}

}  // namespace syntick
