#include "memif/server.hpp"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>
#include <stdexcept>

#include "base/errors.hpp"
#include "base/huge_pages.hpp"
#include "base/system_call.hpp"
#include "packet/bytes.hpp"

namespace syntick::lab {
namespace {

enum class MessageType : uint16_t {
  kAcknowledge = 1,
  kHello,
  kInit,
  kAddRegion,
  kAddRing,
  kConnect,
  kConnected
};

// A type, followed by packed little-endian fields.
using Message = std::array<uint8_t, 128>;

constexpr uint16_t kMemifVersion = 0x0200;
constexpr uint16_t kMaxRingIndex = 255;
constexpr uint16_t kMaxLog2RingSize = 14;
constexpr uint16_t kMaskInterruptFlag = 1;
constexpr timeval kHandshakeTimeout{30, 0};

void send_message(int socket, MessageType type, Message message = {}) {
  store_raw(message.data(), type);
  check_system_call(send(socket, message.data(), message.size(), MSG_NOSIGNAL),
                    "cannot send a memif message");
}

// Returns the file descriptor that came with the message, if any.
FileDescriptor receive_message(int socket, Message& message) {
  iovec buffer{message.data(), message.size()};
  alignas(cmsghdr) char control[256];
  msghdr header{nullptr, 0, &buffer, 1, control, sizeof(control), 0};
  if (check_system_call(recvmsg(socket, &header, MSG_CMSG_CLOEXEC), "cannot receive a memif message") == 0)
    throw std::runtime_error("the memif client disconnected during the handshake");
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_type == SCM_RIGHTS) return FileDescriptor(load_raw<int>(CMSG_DATA(item)));
  }
  return {};
}

// Aligned, so that the client's transparent huge pages are huge here too.
std::shared_ptr<void> map_region(int descriptor, size_t size) {
  const size_t reserved_size = size + kHugePageSize;
  void* reservation = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(reservation == MAP_FAILED ? -1 : 0, "cannot reserve {} bytes", reserved_size);
  const std::shared_ptr<void> owner(reservation, [=](void* address) { munmap(address, reserved_size); });
  size_t space = reserved_size;
  void* region = mmap(std::align(kHugePageSize, size, reservation, space), size, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_FIXED, descriptor, 0);
  check_system_call(region == MAP_FAILED ? -1 : 0, "cannot map a memif region of {} bytes", size);
  // Only the parts in use: a DPDK client's file has large holes.
  for (off_t start = 0, end = 0; (start = lseek(descriptor, end, SEEK_DATA)) >= 0;) {
    end = lseek(descriptor, start, SEEK_HOLE);
    madvise(static_cast<char*>(region) + start, end - start, MADV_POPULATE_WRITE);
  }
  return {owner, region};
}

bool wait_for_input(int socket, std::chrono::milliseconds timeout) {
  pollfd request{socket, POLLIN, 0};
  return poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

}  // namespace

MemifConnection::MemifConnection(FileDescriptor socket) : socket_(std::move(socket)) {
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &kHandshakeTimeout, sizeof(kHandshakeTimeout));
  Message message{};
  constexpr size_t kLimitsOffset = 34;  // after the type and a name
  const uint16_t limits[] = {kMemifVersion, kMemifVersion, kMaxRegionCount - 1,
                             kMaxRingIndex, kMaxRingIndex, kMaxLog2RingSize};
  std::memcpy(&message[kLimitsOffset], limits, sizeof(limits));
  send_message(socket_.get(), MessageType::kHello, message);
  const auto get_region = [&](size_t offset) -> uint8_t*& {
    return regions_.at(load_raw<uint16_t>(&message[offset]));
  };
  for (;;) {
    const FileDescriptor descriptor = receive_message(socket_.get(), message);
    const auto type = load_raw<MessageType>(message.data());
    if (type == MessageType::kConnect) break;
    if (type == MessageType::kAddRegion) {
      mappings_.push_back(map_region(descriptor.get(), load_raw<uint64_t>(&message[4])));
      get_region(2) = static_cast<uint8_t*>(mappings_.back().get());
    } else if (type == MessageType::kAddRing) {
      uint8_t* ring = get_region(6) + load_raw<uint32_t>(&message[8]);
      ((message[2] & 1) != 0 ? rings_from_client : rings_to_client)
          .push_back({reinterpret_cast<MemifRingHeader*>(ring), (1U << message[12]) - 1, regions_.data()});
    } else if (type != MessageType::kInit) {
      throw std::runtime_error(fmt::format("unexpected memif message of type {}", static_cast<int>(type)));
    }
    send_message(socket_.get(), MessageType::kAcknowledge);
  }
  for (const MemifRing& ring : rings_from_client) ring.header->flags = kMaskInterruptFlag;
  send_message(socket_.get(), MessageType::kConnected);
}

// After the handshake, a client sends nothing but its disconnection.
bool MemifConnection::is_connected() const { return !wait_for_input(socket_.get(), {}); }

MemifServer::MemifServer(std::string socket_path)
    : socket_path_(std::move(socket_path)),
      listener_(
          check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "cannot open a socket")) {
  sockaddr_un address{AF_UNIX, {}};
  if (socket_path_.copy(address.sun_path, sizeof(address.sun_path) - 1) != socket_path_.size())
    throw InputError(fmt::format("the memif socket path {} is too long", socket_path_));
  check_system_call(bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)),
                    "cannot bind {}", socket_path_);
  check_system_call(listen(listener_.get(), 1), "cannot listen on {}", socket_path_);
}

MemifServer::~MemifServer() { unlink(socket_path_.c_str()); }

std::unique_ptr<MemifConnection> MemifServer::accept_client(std::chrono::milliseconds timeout) {
  if (!wait_for_input(listener_.get(), timeout)) return nullptr;
  return std::make_unique<MemifConnection>(
      FileDescriptor(check_system_call(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC),
                                       "cannot accept a client on {}", socket_path_)));
}

}  // namespace syntick::lab
