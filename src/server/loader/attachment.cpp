#include "server/loader/attachment.hpp"

#include <bpf/bpf.h>

#include "bpf/inspection.hpp"
#include "bpf/object.hpp"

namespace syntick::server {

std::vector<FileDescriptor> open_steering_programs(uint32_t interface_index) {
  std::vector<FileDescriptor> programs = open_programs(interface_index, TcxHook::kIngress, "syntick_steer");
  std::erase_if(programs, [](const FileDescriptor& program) {
    const std::shared_ptr<const Settings> settings = map_program_value<Settings>(program.get(), "settings");
    return settings && settings->self_test.ignores_clients;
  });
  return programs;
}

std::shared_ptr<const Settings> map_attached_settings(uint32_t interface_index) {
  for (const FileDescriptor& program : open_steering_programs(interface_index)) {
    if (auto settings = map_program_value<Settings>(program.get(), "settings")) return settings;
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

}  // namespace syntick::server
