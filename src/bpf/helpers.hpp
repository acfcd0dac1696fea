// Kernel helpers and maps for BPF programs in C++; libbpf's own headers compile only as C.
// Clang writes invalid BTF for member functions, so no class that has one may appear in the type of a global
// variable or of a non-inlined function's parameter. Map keys and values are exempt. A program's parameters
// must have names.
#pragma once

#include <linux/bpf.h>

#include "packet/bytes.hpp"

// Declares a program, map or variable in the ELF section `name`, under the unmangled name that libbpf needs.
#define SYNTICK_BPF_SECTION(name) extern "C" __attribute__((section(name), used))
#define SYNTICK_BPF_MAP SYNTICK_BPF_SECTION(".maps")
// A function that the verifier checks once, instead of once for each path that reaches a call.
#define SYNTICK_BPF_FUNCTION extern "C" __attribute__((noinline))
// Reads a member of a kernel structure, at its offset in the running kernel.
#define SYNTICK_READ_KERNEL(member) (*__builtin_preserve_access_index(&(member)))
// The kernel restricts some helpers and all kfuncs to GPL-compatible programs.
#define SYNTICK_BPF_LICENSE SYNTICK_BPF_SECTION("license") const char kLicense[] = "Dual MIT/GPL"

namespace syntick::bpf {

// Calls a kernel helper: call_helper<BPF_FUNC_ktime_get_ns, uint64_t>().
template <bpf_func_id kHelper, class Result = long, class... Arguments>
SYNTICK_INLINE Result call_helper(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(kHelper)(arguments...);
}

// CLOCK_MONOTONIC.
SYNTICK_INLINE uint64_t get_monotonic_ns() { return call_helper<BPF_FUNC_ktime_get_ns, uint64_t>(); }

// Converts the `data` or `data_end` field of a program's context.
SYNTICK_INLINE uint8_t* get_packet_pointer(uint32_t field) {
  return reinterpret_cast<uint8_t*>(static_cast<uintptr_t>(field));
}

// Hides how `value` was computed, so that the compiler keeps a following check that the verifier needs.
template <class Value>
SYNTICK_INLINE Value make_opaque(Value value) {
  asm volatile("" : "+r"(value));
  return value;
}

// Proves the range of `size` to the verifier. A size outside it becomes kMaxSize.
template <uint32_t kMinSize, uint32_t kMaxSize>
SYNTICK_INLINE uint64_t clamp_size(uint32_t size) {
  const uint64_t excess = make_opaque(uint64_t{size - kMinSize});
  return make_opaque(excess <= kMaxSize - kMinSize ? excess : kMaxSize - kMinSize) + kMinSize;
}

// Makes the compiler load from memory again. With ten registers, it would otherwise keep copies on the stack.
SYNTICK_INLINE void discard_loaded_values() { asm volatile("" ::: "memory"); }

// Keeps `object` on the stack, so that it occupies no register across discard_loaded_values().
SYNTICK_INLINE void keep_on_stack(const auto& object) { asm volatile("" : : "r"(&object) : "memory"); }

// Reads a constant whose class has member functions from `words`, a `const volatile` array in a .rodata
// section.
template <class Value, class Word>
SYNTICK_INLINE const Value& read_constant(const volatile Word* words) {
  return *reinterpret_cast<const Value*>(const_cast<const Word*>(make_opaque(words)));
}

// Passes an object whose class has member functions to a SYNTICK_BPF_FUNCTION.
template <class Value>
struct Words {
  uint32_t words[sizeof(Value) / 4];
};
template <class Value>
SYNTICK_INLINE const Words<Value>* get_words(const Value& value) {
  return reinterpret_cast<const Words<Value>*>(&value);
}
template <class Value>
SYNTICK_INLINE Words<Value>* get_words(Value& value) {
  return reinterpret_cast<Words<Value>*>(&value);
}
template <class Value>
SYNTICK_INLINE Value& get_value(Words<Value>* words) {
  return *reinterpret_cast<Value*>(words);
}
template <class Value>
SYNTICK_INLINE const Value& get_value(const Words<Value>* words) {
  return *reinterpret_cast<const Value*>(words);
}

// A map definition. libbpf reads each attribute from the array length in the type of its member.
//   SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Settings, 1> settings{};
template <bpf_map_type kType, class KeyType, class ValueType, uint32_t kMaxEntries, uint32_t kFlags = 0>
struct Map {
  using Key = KeyType;
  using Value = ValueType;

  int (*type)[kType];
  int (*key_size)[sizeof(Key)];
  int (*value_size)[sizeof(Value)];
  int (*max_entries)[kMaxEntries];
  int (*map_flags)[kFlags];
};

template <class MapType>
SYNTICK_INLINE auto* find_value(MapType& map, const typename MapType::Key& key) {
  return call_helper<BPF_FUNC_map_lookup_elem, typename MapType::Value*>(&map, &key);
}

// The element of an array that has `index`. Linux 6.12's verifier demands a test for null all the same, so
// that impossible case returns 0 from the enclosing BPF function. It must hold no socket at this point.
template <class MapType>
SYNTICK_INLINE auto& get_element(MapType& map, uint32_t index) {
  auto* value = find_value(map, index);
  asm volatile("if %0 != 0 goto +2; r0 = 0; exit" : "+r"(value));
  return *value;
}

template <class MapType>
SYNTICK_INLINE auto& get_singleton(MapType& map) {
  return get_element(map, 0);
}

template <class MapType>
SYNTICK_INLINE long update_value(MapType& map, const typename MapType::Key& key,
                                 const typename MapType::Value& value, uint64_t flags = BPF_ANY) {
  return call_helper<BPF_FUNC_map_update_elem>(&map, &key, &value, flags);
}

}  // namespace syntick::bpf
