#include "server/loader/peer_namespaces.hpp"

#include <fcntl.h>
#include <linux/net_namespace.h>
#include <linux/rtnetlink.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "base/netlink.hpp"

namespace syntick::server {
namespace {

std::vector<std::filesystem::path> list_namespace_paths() {
  std::vector<std::filesystem::path> paths;
  std::error_code error;  // only `ip netns` creates its directory
  for (const auto& entry : std::filesystem::directory_iterator("/run/netns", error)) paths.push_back(entry);
  for (const auto& entry : std::filesystem::directory_iterator("/proc"))
    paths.push_back(entry.path() / "ns/net");
  return paths;
}

bool has_namespace_id(NetlinkSocket& socket, int descriptor) {
  bool has_id = false;
  socket.request_dump(
      RTM_GETNSID, rtgenmsg{}, "read the id of a network namespace",
      [&](const nlmsghdr& reply) {
        const nlattr* id = parse_attributes(reply, sizeof(rtgenmsg))[NETNSA_NSID];
        has_id = id != nullptr && static_cast<int32_t>(mnl_attr_get_u32(id)) != NETNSA_NSID_NOT_ASSIGNED;
      },
      [&](nlmsghdr& request) {
        request.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
        mnl_attr_put_u32(&request, NETNSA_FD, static_cast<uint32_t>(descriptor));
      });
  return has_id;
}

}  // namespace

std::vector<FileDescriptor> open_peer_namespaces() {
  struct stat own{};
  if (stat("/proc/self/ns/net", &own) != 0) return {};
  std::set<ino_t> inodes{own.st_ino};
  NetlinkSocket socket(NETLINK_ROUTE);
  std::vector<FileDescriptor> namespaces;
  for (const std::filesystem::path& path : list_namespace_paths()) {
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    struct stat status{};
    // The process may have exited, and a name may be an unmounted file.
    if (!file.is_open() || fstat(file.get(), &status) != 0 || status.st_dev != own.st_dev) continue;
    if (inodes.insert(status.st_ino).second && has_namespace_id(socket, file.get()))
      namespaces.push_back(std::move(file));
  }
  return namespaces;
}

}  // namespace syntick::server
