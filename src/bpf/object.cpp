#include "bpf/object.hpp"

#include <bpf/libbpf.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <system_error>

#include "base/log.hpp"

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
  bpf_object_open_opts options{};
  options.sz = sizeof(options);
  options.object_name = "syntick";
  bpf_object* object = bpf_object__open_mem(image.data(), image.size(), &options);
  if (object == nullptr) check_bpf_result(-errno, "open the BPF object");
  return object;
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
