#include "bpf/links.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "base/system_call.hpp"

namespace syntick {
namespace {

// Debian 12's headers and libbpf predate tcx and netfilter programs.
constexpr uint32_t kNetfilterProgramType = 32;
constexpr uint32_t kNetfilterAttachType = 45;
constexpr uint32_t kIngressAttachType = 46;
constexpr uint32_t kLinkBefore = 1U << 3;

// The start of the kernel's bpf_attr::link_create.
struct LinkRequest {
  int32_t program = 0;
  uint32_t target = 0;
  uint32_t attach_type = 0;
  uint32_t flags = 0;
  uint32_t netfilter_family = 0;
  uint32_t netfilter_hook = 0;
  int32_t netfilter_priority = 0;
};

FileDescriptor create_link(const LinkRequest& request, std::string_view kind) {
  return FileDescriptor(static_cast<int>(check_system_call(
      syscall(SYS_bpf, BPF_LINK_CREATE, &request, sizeof(request)), "cannot attach the {} program", kind)));
}

}  // namespace

FileDescriptor link_to_socket_lookup(int program) {
  const FileDescriptor network_namespace(check_system_call(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC),
                                                           "cannot open the network namespace"));
  return create_link({program, static_cast<uint32_t>(network_namespace.get()), BPF_SK_LOOKUP},
                     "socket lookup");
}

FileDescriptor link_to_ingress(int program, uint32_t interface_index) {
  return create_link({program, interface_index, kIngressAttachType, kLinkBefore}, "tcx ingress");
}

FileDescriptor link_last_to_ingress(int program, uint32_t interface_index) {
  return create_link({program, interface_index, kIngressAttachType}, "tcx ingress");
}

FileDescriptor link_to_netfilter(int program, bool is_ipv4, uint32_t hook, int32_t priority) {
  return create_link(
      {program, 0, kNetfilterAttachType, 0, is_ipv4 ? uint32_t{AF_INET} : AF_INET6, hook, priority},
      "netfilter");
}

int find_free_priority(const std::function<void(int offset)>& link_programs) {
  for (int offset = 0;; ++offset) try {
      link_programs(offset);
      return offset;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::device_or_resource_busy || offset + 1 == kMaxPriorityCount) throw;
    }
}

void declare_netfilter_programs(const BpfObject& object) {
  for (bpf_program* program = nullptr;
       (program = bpf_object__next_program(object.get_handle(), program)) != nullptr;) {
    if (std::string_view(bpf_program__section_name(program)) != "netfilter") continue;
    bpf_program__set_type(program, static_cast<bpf_prog_type>(kNetfilterProgramType));
    bpf_program__set_expected_attach_type(program, static_cast<bpf_attach_type>(kNetfilterAttachType));
  }
}

}  // namespace syntick
