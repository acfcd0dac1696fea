// Loads an embedded BPF object with libbpf.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>

struct bpf_map;
struct bpf_object;

namespace syntick {

// Returns `result`, or throws std::system_error if it is a negative libbpf error code.
int check_bpf_result(int result, std::string_view operation);

// The kernel and libbpf refuse a request whose trailing padding is not zero, which `{}` does not ensure.
template <class Request>
void clear_request(Request& request) {
  std::memset(&request, 0, sizeof(request));
}

// Maps a BPF_F_MMAPABLE array into this process, excluded from core dumps.
std::shared_ptr<void> map_bpf_array(int descriptor, size_t size);

// Owns the programs and maps of one object. Attached programs and their maps outlive it.
class BpfObject {
 public:
  explicit BpfObject(std::span<const uint8_t> image);

  // Before load(): uses an existing map, which must have the same definition.
  void reuse_map(const char* name, int descriptor);
  // Before load(): takes over each SYNTICK_BPF_PERSISTENT map of `old_program` whose layout is unchanged, and
  // returns their names. Requires CAP_SYS_ADMIN.
  std::set<std::string> reuse_maps(int old_program);
  // Before load(): sets the read-only section ".rodata.NAME", which must hold one `const volatile Value`.
  template <class Value>
  void set_constant(const char* section, const Value& value) {
    set_section(section, &value, sizeof(value));
  }
  // Creates the maps and verifies the programs. A rejected program's verifier log goes to the logger.
  void load();

  // The descriptors remain owned by this object.
  int get_program_descriptor(const char* name) const;
  int get_map_descriptor(const char* name) const;

  // Maps the first value of a BPF_F_MMAPABLE array.
  template <class Value>
  std::shared_ptr<Value> map_value(const char* name) const {
    return std::static_pointer_cast<Value>(map_bpf_array(get_map_descriptor(name), sizeof(Value)));
  }

  bpf_map* get_map(const char* name) const;
  bpf_object* get_handle() const { return object_.get(); }

 private:
  void set_section(const char* section, const void* data, size_t size);

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace syntick
