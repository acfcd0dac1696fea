#include "bpf/object.hpp"

#include <bpf/libbpf.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <system_error>
#include <vector>

#include "base/log.hpp"
#include "bpf/inspection.hpp"
#include "bpf/map_layout.hpp"

namespace syntick {
namespace {

int log_libbpf_message(libbpf_print_level level, const char* format, va_list arguments) {
  char* message = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&message, format, arguments) < 0) return 0;
  const std::string_view text = message;
  log_warning("{}", text.substr(0, text.find_last_not_of('\n') + 1));
  free(message);
  return 0;
}

bpf_object* open_object(std::span<const uint8_t> image) {
  libbpf_set_print(log_libbpf_message);
  bpf_object_open_opts options;
  clear_request(options);
  options.sz = sizeof(options);
  options.object_name = "syntick";
  bpf_object* object = bpf_object__open_mem(image.data(), image.size(), &options);
  if (object == nullptr) check_bpf_result(-errno, "open the BPF object");
  return object;
}

// libbpf binds read-only sections to every program, whether it uses them or not.
std::vector<MapLayout> read_layouts(const std::map<std::string, FileDescriptor>& maps) {
  const auto section = maps.find(SYNTICK_LAYOUT_SECTION);
  if (section == maps.end()) return {};
  const uint32_t size = get_object_info<bpf_map_info>(section->second.get()).value_size;
  std::vector<MapLayout> layouts((size + sizeof(MapLayout) - 1) / sizeof(MapLayout));
  const uint32_t key = 0;
  check_bpf_result(bpf_map_lookup_elem(section->second.get(), &key, layouts.data()),
                   "read the layouts of the attached program's maps");
  return layouts;
}

}  // namespace

int check_bpf_result(int result, std::string_view operation) {
  if (result < 0)
    throw std::system_error(-result, std::generic_category(), fmt::format("cannot {}", operation));
  return result;
}

BpfObject::BpfObject(std::span<const uint8_t> image) : object_(open_object(image), bpf_object__close) {}

void BpfObject::reuse_map(const char* name, int descriptor) {
  check_bpf_result(bpf_map__reuse_fd(get_map(name), descriptor), fmt::format("reuse the BPF map {}", name));
}

std::set<std::string> BpfObject::reuse_maps(int old_program) {
  const auto old_maps = open_program_maps(old_program);
  const std::vector<MapLayout> old_layouts = read_layouts(old_maps);
  size_t size = 0;
  const auto* layouts =
      static_cast<const MapLayout*>(bpf_map__initial_value(get_map(SYNTICK_LAYOUT_SECTION), &size));
  std::set<std::string> names;
  for (const MapLayout& layout : std::span(layouts, size / sizeof(MapLayout))) {
    const auto old_map = old_maps.find(layout.map_name);
    if (old_map == old_maps.end() || std::ranges::count(old_layouts, layout) == 0) continue;
    reuse_map(layout.map_name, old_map->second.get());
    names.insert(layout.map_name);
  }
  return names;
}

void BpfObject::load() {
  check_bpf_result(bpf_object__load(object_.get()),
                   "load the BPF programs (requires CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON)");
}

int BpfObject::get_program_descriptor(const char* name) const {
  const bpf_program* program = bpf_object__find_program_by_name(object_.get(), name);
  return check_bpf_result(program == nullptr ? -ENOENT : bpf_program__fd(program),
                          fmt::format("find the BPF program {}", name));
}

int BpfObject::get_map_descriptor(const char* name) const {
  return check_bpf_result(bpf_map__fd(get_map(name)), fmt::format("use the BPF map {}", name));
}

bpf_map* BpfObject::get_map(const char* name) const {
  bpf_map* map = bpf_object__find_map_by_name(object_.get(), name);
  if (map == nullptr) check_bpf_result(-ENOENT, fmt::format("find the BPF map {}", name));
  return map;
}

void BpfObject::set_section(const char* section, const void* data, size_t size) {
  check_bpf_result(bpf_map__set_initial_value(get_map(section), data, size),
                   fmt::format("set the BPF section {} to {} bytes", section, size));
}

std::shared_ptr<void> map_bpf_array(int descriptor, size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) check_bpf_result(-errno, "mmap a BPF array");
  madvise(memory, size, MADV_DONTDUMP);
  return {memory, [size](void* address) { munmap(address, size); }};
}

}  // namespace syntick
