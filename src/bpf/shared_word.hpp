// A value that several CPUs read and write, with no ordering. Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

// Clang's BPF back end has no atomic load or store, and takes no memory order.
template <class Value>
SYNTICK_INLINE Value load_shared(const Value& value) {
#ifdef __bpf__
  return *static_cast<const volatile Value*>(&value);
#else
  return __atomic_load_n(&value, __ATOMIC_RELAXED);
#endif
}

template <class Value>
struct SharedWord {
  Value value;

  SYNTICK_INLINE Value load() const { return load_shared(value); }
#ifdef __bpf__
  SYNTICK_INLINE void store(Value desired) { *static_cast<volatile Value*>(&value) = desired; }
#else
  SYNTICK_INLINE void store(Value desired) { __atomic_store_n(&value, desired, __ATOMIC_RELAXED); }
#endif
  SYNTICK_INLINE void add(Value amount) { __sync_fetch_and_add(&value, amount); }
  SYNTICK_INLINE bool compare_and_swap(Value expected, Value desired) {
    return __sync_val_compare_and_swap(&value, expected, desired) == expected;
  }
};

}  // namespace syntick
