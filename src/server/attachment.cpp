#include "server/attachment.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <string_view>

#include "bpf/inspection.hpp"

namespace syntick::server {
namespace {

// Debian 12's headers predate tcx.
constexpr auto kTcxIngress = static_cast<bpf_attach_type>(46);
constexpr uint32_t kAttachBefore = 1U << 3;
constexpr uint32_t kMaxProgramCount = 64;

void attach_program(uint32_t interface_index, int program, uint32_t flags, int old_program) {
  struct bpf_prog_attach_opts options{};
  options.sz = sizeof(options);
  options.flags = flags;
  options.replace_prog_fd = old_program;
  check_bpf_result(bpf_prog_attach_opts(program, static_cast<int>(interface_index), kTcxIngress, &options),
                   "attach the tcx ingress program");
}

bool apply_to_version_0_1_filter(uint32_t interface_index, auto call_libbpf) {
  bpf_tc_hook hook{};
  hook.sz = sizeof(hook);
  hook.ifindex = static_cast<int>(interface_index);
  hook.attach_point = BPF_TC_INGRESS;
  bpf_tc_opts options{};
  options.sz = sizeof(options);
  options.handle = 0x5359;
  options.priority = 1;
  // Failure is the normal case, so libbpf's warning is suppressed.
  const libbpf_print_fn_t print_message = libbpf_set_print(nullptr);
  const int result = call_libbpf(&hook, &options);
  libbpf_set_print(print_message);
  return result == 0;
}

}  // namespace

std::vector<uint32_t> list_ingress_program_ids(uint32_t interface_index) {
  std::vector<uint32_t> ids(kMaxProgramCount);
  uint32_t count = kMaxProgramCount;
  check_bpf_result(
      bpf_prog_query(static_cast<int>(interface_index), kTcxIngress, 0, nullptr, ids.data(), &count),
      "list the interface's tcx ingress programs");
  ids.resize(count);
  return ids;
}

std::vector<FileDescriptor> open_steering_programs(uint32_t interface_index) {
  std::vector<FileDescriptor> programs;
  for (const uint32_t id : list_ingress_program_ids(interface_index)) {
    FileDescriptor program(check_bpf_result(bpf_prog_get_fd_by_id(id), "open an attached BPF program"));
    const auto information = get_object_info<bpf_prog_info>(program.get());
    if (std::string_view(information.name).starts_with("syntick_steer"))
      programs.push_back(std::move(program));
  }
  return programs;
}

void attach_first(uint32_t interface_index, int program) {
  attach_program(interface_index, program, kAttachBefore, 0);
}

void replace_program(uint32_t interface_index, int old_program, int new_program) {
  attach_program(interface_index, new_program, BPF_F_REPLACE, old_program);
}

void detach_program(uint32_t interface_index, int program) {
  check_bpf_result(bpf_prog_detach2(program, static_cast<int>(interface_index), kTcxIngress),
                   "detach the tcx ingress program");
}

bool has_version_0_1_filter(uint32_t interface_index) {
  return apply_to_version_0_1_filter(interface_index, bpf_tc_query);
}

void remove_version_0_1_filter(uint32_t interface_index) {
  apply_to_version_0_1_filter(interface_index, bpf_tc_detach);
}

}  // namespace syntick::server
