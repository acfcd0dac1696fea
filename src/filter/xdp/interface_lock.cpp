#include "filter/xdp/interface_lock.hpp"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include "base/system_call.hpp"

namespace syntick {

// The lock is a fanout group with room for one member, of a protocol that no frame has. Like an interface
// index, the group belongs to the network namespace. Unlike an abstract socket name, it cannot be taken
// without CAP_NET_RAW.
FileDescriptor try_lock_interface(const Interface& interface) {
  constexpr uint32_t kFirstGroupId = 0xb5c3;  // apart from the small ids that capture tools use
  FileDescriptor lock(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_LOOP)),
                                        "cannot open a packet socket"));
  const fanout_args group{.id = static_cast<uint16_t>(kFirstGroupId + interface.index),
                          .type_flags = PACKET_FANOUT_HASH,
                          .max_num_members = 1};
  const int result = setsockopt(lock.get(), SOL_PACKET, PACKET_FANOUT, &group, sizeof(group));
  if (result < 0 && errno == ENOSPC) return {};
  check_system_call(result, "cannot lock interface {} with the packet fanout group {}", interface.name,
                    group.id);
  return lock;
}

}  // namespace syntick
