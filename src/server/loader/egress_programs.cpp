#include "server/loader/egress_programs.hpp"

#include <functional>
#include <system_error>
#include <utility>

#include "base/interface.hpp"
#include "bpf/inspection.hpp"
#include "server/abi/firewall.hpp"

namespace syntick::server {
namespace {

// Calls `operation`, unless its interface has been deleted meanwhile.
void ignore_missing_interface(const std::function<void()>& operation) try {
  operation();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_device) throw;
}

// Also if its server's first interface has been deleted, which leaves it no other owner.
bool is_program_of(const FileDescriptor& program, uint32_t service_interface_index) {
  const FileDescriptor section = open_program_map(program.get(), SYNTICK_OWNER_SECTION, sizeof(uint32_t));
  const uint32_t key = 0;
  uint32_t index = 0;
  char name[IF_NAMESIZE];
  return section.is_open() && bpf_map_lookup_elem(section.get(), &key, &index) == 0 &&
         (index == service_interface_index || if_indextoname(index, name) == nullptr);
}

}  // namespace

void attach_egress_program(uint32_t interface_index, int program) {
  ignore_missing_interface([&] { attach_first(interface_index, program, TcxHook::kEgress); });
}

AttachedEgressPrograms::AttachedEgressPrograms(uint32_t service_interface_index) {
  const auto add_programs = [&](uint32_t index, TcxHook hook, const char* name) {
    for (FileDescriptor& program : open_programs(index, hook, name)) {
      if (is_program_of(program, service_interface_index))
        attachments_.push_back({index, hook, std::move(program)});
    }
  };
  for (const Interface& link : list_interfaces())
    ignore_missing_interface([&] { add_programs(link.index, TcxHook::kEgress, kEgressProgramName); });
  add_programs(kLoopbackIndex, TcxHook::kIngress, "syntick_proxied");  // of 0.3.0
}

void AttachedEgressPrograms::detach_programs() {
  for (const Attachment& entry : std::exchange(attachments_, {}))
    ignore_missing_interface([&] { detach_program(entry.interface_index, entry.program.get(), entry.hook); });
}

}  // namespace syntick::server
