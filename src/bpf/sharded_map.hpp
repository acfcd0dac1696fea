// A large value that consists of several BPF maps. Without kernel preemption, creating it as one map would
// stall a CPU for up to 200 ms, which is long enough for BFD to expire (journal/filter-lease.md).
#pragma once

#include "packet/bytes.hpp"

#ifdef __bpf__
#include "bpf/helpers.hpp"
#else
#include <vector>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"
#endif

namespace syntick::bpf {

struct Shard {
  uint8_t bytes[2 << 20];
};

#ifdef __bpf__

// Each entry is an array of one Shard.
template <class ValueType>
struct ShardedMap {
  using Key = uint32_t;
  using Value = ValueType;

  int (*type)[BPF_MAP_TYPE_ARRAY_OF_MAPS];
  int (*key_size)[sizeof(Key)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[(sizeof(Value) + sizeof(Shard) - 1) / sizeof(Shard)];
};

// Element `index` of the array that begins at kOffset in the map's value.
template <class Element, uint32_t kOffset = 0, class Value>
SYNTICK_INLINE Element* find_element(ShardedMap<Value>& map, uint32_t index) {
  static_assert(kOffset % sizeof(Shard) == 0 && sizeof(Shard) % sizeof(Element) == 0);
  constexpr uint32_t kCountPerShard = sizeof(Shard) / sizeof(Element);
  void* array = find_value(map, kOffset / sizeof(Shard) + index / kCountPerShard);
  if (array == nullptr) return nullptr;
  const uint32_t key = 0;
  Element* elements = call_helper<BPF_FUNC_map_lookup_elem, Element*>(array, &key);
  return elements == nullptr ? nullptr : make_opaque(elements) + index % kCountPerShard;
}

#else

// Before `object` is loaded: defines the entries of its ShardedMap `name`. Keep the result open until then.
[[nodiscard]] FileDescriptor define_shards(const BpfObject& object, const char* name);

// Fills `sharded_map` with `shards`, to which it first adds zeroed ones up to `shard_count`.
void store_shards(int sharded_map, uint32_t shard_count, std::vector<FileDescriptor>& shards);

// Maps the value of `sharded_map`, of `size` bytes, over the memory at `address`. With `should_create`, it
// first fills the map with `shards` and then zeroed ones; without, it requires CAP_SYS_ADMIN.
void map_shards(int sharded_map, void* address, size_t size, bool should_create,
                std::vector<FileDescriptor> shards = {});

// Requires CAP_SYS_ADMIN.
FileDescriptor open_shard(int sharded_map, uint32_t index);

// Maps a BPF_F_MMAPABLE array over the memory at `address`, excluded from core dumps.
void map_at_address(int map, void* address, size_t size);

#endif

}  // namespace syntick::bpf
