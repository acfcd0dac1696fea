# Script: writes the C++ file `output`, in which get_${name}_bpf_object() returns the bytes of `object`.
file(READ ${object} bytes HEX)
string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${bytes}")
file(WRITE ${output} "#include <cstdint>
#include <span>

namespace syntick {
std::span<const uint8_t> get_${name}_bpf_object() {
  alignas(8) static const uint8_t kBytes[] = \"${bytes}\";
  return {kBytes, sizeof(kBytes) - 1};
}
}  // namespace syntick
")
