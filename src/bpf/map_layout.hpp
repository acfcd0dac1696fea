// Records the layout of the maps that outlive a process, so that BpfObject::reuse_maps() takes over only
// those that the new program reads as the old one wrote them. Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

// One entry of the section SYNTICK_LAYOUT_SECTION. Every release reads it, so it must never change.
struct MapLayout {
  char map_name[16];
  uint64_t hash;

#ifndef __bpf__  // see bpf/helpers.hpp
  bool operator==(const MapLayout&) const = default;
#endif
};
#define SYNTICK_LAYOUT_SECTION ".rodata.layouts"

#ifdef __bpf__

// Follows the definition of a map that outlives its process. The hash covers the name, size and order of all
// nested members of its key and value, so rename a member when only its meaning changes.
#define SYNTICK_BPF_PERSISTENT(map)           \
  SYNTICK_BPF_SECTION(SYNTICK_LAYOUT_SECTION) \
  constexpr MapLayout map##_layout { #map, LayoutHasher::hash_map<decltype(map)>() }

class LayoutHasher {
 public:
  template <class MapType>
  static consteval uint64_t hash_map() {
    LayoutHasher hasher;
    hasher.add_type<MapType>();
    if constexpr (requires { typename MapType::Key; }) hasher.add_type<typename MapType::Key>();
    hasher.add_type<typename MapType::Value>();
    return hasher.hash_;
  }

  // __builtin_dump_struct() calls these like printf(): for a plain member, a bit field, and all other output.
  template <class Member>
  constexpr void operator()(const char* /*format*/, const char* /*indentation*/, const char* /*type_name*/,
                            const char* member_name, const Member& /*member*/) {
    add_text(member_name);
    add_type<__remove_pointer(Member)>();  // an array is passed by its address
  }
  constexpr void operator()(const char* /*format*/, const char* /*indentation*/, const char* /*type_name*/,
                            const char* member_name, uint64_t bit_count, auto /*value*/) {
    add_text(member_name);
    add_word(bit_count);
  }
  constexpr void operator()(const char* /*format*/, const char* /*indentation*/ = "",
                            const char* /*type_name*/ = "", const char* member_name = "") {
    add_text(member_name);
  }

 private:
  template <class Type>
  constexpr void add_type() {
    add_word(sizeof(Type));
    add_word(alignof(Type));
    using Element = __remove_cv(__remove_all_extents(Type));
    if constexpr (__is_class(Element)) {
      const Element instance{};
      __builtin_dump_struct(&instance, *this);
    }
  }

  constexpr void add_text(const char* text) {
    for (; *text != 0; ++text) add_word(static_cast<uint8_t>(*text));
    add_word(0);
  }

  // FNV-1a.
  constexpr void add_word(uint64_t word) { hash_ = (hash_ ^ word) * 0x100'0000'01b3; }

  uint64_t hash_ = 0xcbf2'9ce4'8422'2325;
};

#endif

}  // namespace syntick
