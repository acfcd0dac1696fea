#include "filter/xdp/interface_lock.hpp"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/system_call.hpp"
#include "bpf/inspection.hpp"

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

// Its lock is an abstract socket name. Any user can take that, so it counts only beside such a filter's
// program.
bool is_older_filter_running(const Interface& interface, int program) {
  if (program < 0 || open_program_maps(program).contains("known_syns")) return false;
  const FileDescriptor probe(
      check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot create a Unix socket"));
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  const char* end = fmt::format_to(address.sun_path + 1, "syntick-filter-{}", interface.index);
  return bind(probe.get(), reinterpret_cast<sockaddr*>(&address),
              static_cast<socklen_t>(end - reinterpret_cast<char*>(&address))) < 0 &&
         errno == EADDRINUSE;
}

}  // namespace syntick
