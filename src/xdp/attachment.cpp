#include "xdp/attachment.hpp"

#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>

#include <cstring>

#include <fmt/format.h>

#include "base/errors.hpp"
#include "bpf/inspection.hpp"

namespace syntick {
namespace {

// libbpf passes the driver's explanation only to its print function, which has no context parameter.
thread_local std::string kernel_message;

int record_kernel_message(libbpf_print_level /*level*/, const char* format, va_list arguments) {
  if (std::strstr(format, "Kernel error message: %s") != nullptr)
    kernel_message = va_arg(arguments, const char*);
  return 0;
}

// `program` or `previous_program` may be -1. Returns a negative error code and sets kernel_message on
// failure.
int replace_program(const Interface& interface, int program, int previous_program) {
  bpf_xdp_attach_opts options;
  clear_request(options);
  options.sz = sizeof(options);
  options.old_prog_fd = previous_program;
  kernel_message.clear();
  const libbpf_print_fn_t print_function = libbpf_set_print(record_kernel_message);
  // Unlike a BPF link, a netlink attachment outlives the process.
  const int result = bpf_xdp_attach(static_cast<int>(interface.index), program, XDP_FLAGS_DRV_MODE, &options);
  libbpf_set_print(print_function);
  return result;
}

// Drivers often refuse without a message, and their error codes do not tell the causes apart.
std::string suggest_attachment_fix(const Topology& topology, int error) {
  const Link& interface = topology.interface;
  const std::string& device = topology.members.empty() ? interface.name : topology.members.front().name;
  std::vector<std::string> fixes;
  if (interface.mtu > ETH_DATA_LEN)
    fixes.push_back(fmt::format("run `ip link set {} mtu {}`", interface.name, ETH_DATA_LEN));
  if (error == EOPNOTSUPP) {
    fixes.emplace_back("use a device whose driver has native XDP");
  } else {
    fixes.push_back(fmt::format("run `ethtool -K {} lro off`", device));
    fixes.push_back(fmt::format("change the number of queues with `ethtool -L {} combined N`", device));
  }
  return fmt::format("{}", fmt::join(fixes, ", or "));
}

}  // namespace

FileDescriptor open_attached_program(const Link& interface, std::string_view program_name) {
  const uint32_t id = interface.program_id != 0 ? interface.program_id : interface.generic_program_id;
  if (id == 0) return {};
  FileDescriptor program(bpf_prog_get_fd_by_id(id));
  if (!program.is_open() && errno == EPERM) {
    throw InputError(fmt::format(
        "{} has the XDP program {}, and only CAP_SYS_ADMIN can tell whether it is syntick's; grant that "
        "capability, or run as root",
        interface.name, id));
  }
  check_bpf_result(program.get() < 0 ? -errno : 0, fmt::format("open the XDP program of {}", interface.name));
  const auto info = get_object_info<bpf_prog_info>(program.get());
  if (info.name == program_name && interface.program_id != 0) return program;
  throw InputError(fmt::format(
      "{0} has the XDP program '{1}', which is not syntick's; remove it with `ip link set {0} {2} "
      "off`, or use another interface",
      interface.name, info.name, interface.program_id != 0 ? "xdp" : "xdpgeneric"));
}

void attach_xdp_program(const Topology& topology, int program, int previous_program) {
  const int error = -replace_program(topology.interface, program, previous_program);
  if (error == 0) return;
  std::vector<std::string> drivers;
  for (const Member& member : topology.members) drivers.push_back(member.driver);
  throw InputError(
      fmt::format("{} (driver {}, MTU {}) refuses the XDP program: {}; {}", topology.interface.name,
                  fmt::join(drivers, ", "), topology.interface.mtu,
                  kernel_message.empty() ? std::generic_category().message(error) : kernel_message,
                  suggest_attachment_fix(topology, error)));
}

void detach_xdp_program(const Interface& interface, int program) {
  check_bpf_result(replace_program(interface, -1, program),
                   fmt::format("detach the XDP program from {}", interface.name));
}

}  // namespace syntick
