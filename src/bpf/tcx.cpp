#include "bpf/tcx.hpp"

#include <sys/syscall.h>

#include "base/system_call.hpp"
#include "bpf/inspection.hpp"

namespace syntick {
namespace {

constexpr uint32_t kAttachBefore = 1U << 3;
constexpr uint32_t kAttachAfter = 1U << 4;
constexpr uint32_t kMaxProgramCount = 64;

// The start of the kernel's bpf_attr, whose last member Debian 12's libbpf predates.
struct AttachRequest {
  uint32_t interface_index;
  int32_t program;
  uint32_t hook;
  uint32_t flags;
  int32_t replaced_program;
  int32_t relative_program;
};

void attach_program(uint32_t interface_index, TcxHook hook, int program, uint32_t flags, int other_program) {
  AttachRequest request{interface_index, program, static_cast<uint32_t>(hook), flags, 0, 0};
  (flags == BPF_F_REPLACE ? request.replaced_program : request.relative_program) = other_program;
  check_system_call(syscall(SYS_bpf, BPF_PROG_ATTACH, &request, sizeof(request)),
                    "cannot attach a tcx program");
}

}  // namespace

std::vector<uint32_t> list_program_ids(uint32_t interface_index, TcxHook hook) {
  std::vector<uint32_t> ids(kMaxProgramCount);
  uint32_t count = kMaxProgramCount;
  check_bpf_result(bpf_prog_query(static_cast<int>(interface_index), static_cast<bpf_attach_type>(hook), 0,
                                  nullptr, ids.data(), &count),
                   "list the interface's tcx programs");
  ids.resize(count);
  return ids;
}

std::vector<FileDescriptor> open_programs(uint32_t interface_index, TcxHook hook,
                                          std::string_view name_prefix) {
  std::vector<FileDescriptor> programs;
  for (const uint32_t id : list_program_ids(interface_index, hook)) {
    const int descriptor = bpf_prog_get_fd_by_id(id);
    if (descriptor == -ENOENT) continue;  // detached since the query
    FileDescriptor program(check_bpf_result(descriptor, "open an attached BPF program"));
    const auto information = get_object_info<bpf_prog_info>(program.get());
    if (std::string_view(information.name).starts_with(name_prefix)) programs.push_back(std::move(program));
  }
  return programs;
}

void attach_first(uint32_t interface_index, int program, TcxHook hook) {
  attach_program(interface_index, hook, program, kAttachBefore, 0);
}

void attach_after(uint32_t interface_index, int program, int preceding_program) {
  attach_program(interface_index, TcxHook::kIngress, program, kAttachAfter, preceding_program);
}

void replace_program(uint32_t interface_index, int old_program, int new_program) {
  attach_program(interface_index, TcxHook::kIngress, new_program, BPF_F_REPLACE, old_program);
}

void detach_program(uint32_t interface_index, int program, TcxHook hook) {
  const int result =
      bpf_prog_detach2(program, static_cast<int>(interface_index), static_cast<bpf_attach_type>(hook));
  if (result != -ENOENT) check_bpf_result(result, "detach a tcx program");
}

}  // namespace syntick
