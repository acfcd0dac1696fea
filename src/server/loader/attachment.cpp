#include "server/loader/attachment.hpp"

#include <bpf/bpf.h>

#include <string_view>

#include "bpf/inspection.hpp"
#include "bpf/object.hpp"

namespace syntick::server {
namespace {

constexpr uint32_t kAttachBefore = 1U << 3;
constexpr uint32_t kMaxProgramCount = 64;

void attach_program(uint32_t interface_index, TcxHook hook, int program, uint32_t flags, int old_program) {
  struct bpf_prog_attach_opts options;
  clear_request(options);
  options.sz = sizeof(options);
  options.flags = flags;
  options.replace_prog_fd = old_program;
  check_bpf_result(bpf_prog_attach_opts(program, static_cast<int>(interface_index),
                                        static_cast<bpf_attach_type>(hook), &options),
                   "attach a tcx program");
}

std::shared_ptr<const Settings> map_program_settings(const FileDescriptor& program) {
  const auto maps = open_program_maps(program.get());
  const auto map = maps.find("settings");
  if (map == maps.end() || get_object_info<bpf_map_info>(map->second.get()).value_size != sizeof(Settings))
    return nullptr;
  return std::static_pointer_cast<Settings>(map_bpf_array(map->second.get(), sizeof(Settings)));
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

std::vector<FileDescriptor> open_steering_programs(uint32_t interface_index) {
  std::vector<FileDescriptor> programs = open_programs(interface_index, TcxHook::kIngress, "syntick_steer");
  std::erase_if(programs, [](const FileDescriptor& program) {
    const std::shared_ptr<const Settings> settings = map_program_settings(program);
    return settings && settings->self_test.ignores_clients;
  });
  return programs;
}

std::shared_ptr<const Settings> map_attached_settings(uint32_t interface_index) {
  for (const FileDescriptor& program : open_steering_programs(interface_index)) {
    if (auto settings = map_program_settings(program)) return settings;
  }
  return nullptr;
}

std::vector<Interface> list_steered_interfaces() {
  std::vector<Interface> interfaces = list_interfaces();
  std::erase_if(interfaces, [](const Interface& interface) {
    try {
      return open_steering_programs(interface.index).empty();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_device) throw;
      return true;
    }
  });
  return interfaces;
}

std::unique_ptr<ServiceSettings> read_attached_services(std::span<const Interface> interfaces) {
  for (const Interface& interface : interfaces) {
    for (const FileDescriptor& program : open_steering_programs(interface.index)) {
      const auto maps = open_program_maps(program.get());
      const auto map = maps.find("settings");
      const size_t size = map == maps.end() ? 0 : get_object_info<bpf_map_info>(map->second.get()).value_size;
      if (size < sizeof(ServiceVersions)) continue;
      const auto bytes = std::static_pointer_cast<const uint8_t>(map_bpf_array(map->second.get(), size));
      const auto* versions = reinterpret_cast<const ServiceVersions*>(bytes.get() + size) - 1;
      return std::make_unique<ServiceSettings>(versions->get_current());
    }
  }
  return nullptr;
}

void attach_first(uint32_t interface_index, int program, TcxHook hook) {
  attach_program(interface_index, hook, program, kAttachBefore, 0);
}

void replace_program(uint32_t interface_index, int old_program, int new_program) {
  attach_program(interface_index, TcxHook::kIngress, new_program, BPF_F_REPLACE, old_program);
}

void detach_program(uint32_t interface_index, int program, TcxHook hook) {
  const int result =
      bpf_prog_detach2(program, static_cast<int>(interface_index), static_cast<bpf_attach_type>(hook));
  if (result != -ENOENT) check_bpf_result(result, "detach a tcx program");
}

}  // namespace syntick::server
