#include "server/tc_filter.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <optional>

#include "bpf/inspection.hpp"

namespace syntick::kernel {
namespace {

// The first priority, so that no other filter can accept a packet before this one has seen it.
constexpr uint32_t kPriority = 1;
constexpr uint32_t kHandle = 0x5359;

bpf_tc_hook make_hook(uint32_t interface_index) {
  bpf_tc_hook hook{};
  hook.sz = sizeof(hook);
  hook.ifindex = static_cast<int>(interface_index);
  hook.attach_point = BPF_TC_INGRESS;
  return hook;
}

bpf_tc_opts make_options() {
  bpf_tc_opts options{};
  options.sz = sizeof(options);
  options.handle = kHandle;
  options.priority = kPriority;
  return options;
}

// Runs a libbpf call whose failure is expected, without the warning that libbpf would log.
template <class Call>
int call_silently(Call call) {
  const libbpf_print_fn_t previous = libbpf_set_print(nullptr);
  const int result = call();
  libbpf_set_print(previous);
  return result;
}

std::optional<uint32_t> find_program_id(uint32_t interface_index) {
  const bpf_tc_hook hook = make_hook(interface_index);
  bpf_tc_opts options = make_options();
  if (call_silently([&] { return bpf_tc_query(&hook, &options); }) != 0) return std::nullopt;
  return options.prog_id;
}

}  // namespace

void attach_tc_filter(uint32_t interface_index, int program) {
  bpf_tc_hook hook = make_hook(interface_index);
  const int result = call_silently([&] { return bpf_tc_hook_create(&hook); });
  if (result != -EEXIST) check_bpf_result(result, "create the clsact qdisc");
  bpf_tc_opts options = make_options();
  options.prog_fd = program;
  options.flags = BPF_TC_F_REPLACE;
  check_bpf_result(bpf_tc_attach(&hook, &options),
                   "attach the tc ingress filter (move any non-BPF filter from priority 1 to a later one)");
}

void detach_tc_filter(uint32_t interface_index) {
  const bpf_tc_hook hook = make_hook(interface_index);
  const bpf_tc_opts options = make_options();
  check_bpf_result(bpf_tc_detach(&hook, &options), "detach the tc ingress filter");
}

bool has_tc_filter(uint32_t interface_index) { return find_program_id(interface_index).has_value(); }

std::map<std::string, FileDescriptor> open_tc_filter_maps(uint32_t interface_index) {
  const std::optional<uint32_t> program_id = find_program_id(interface_index);
  if (!program_id) return {};
  const FileDescriptor program(
      check_bpf_result(bpf_prog_get_fd_by_id(*program_id), "open the attached BPF program"));
  return open_program_maps(program.get());
}

}  // namespace syntick::kernel
