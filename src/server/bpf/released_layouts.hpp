// A process takes over a map only if its layout is unchanged (bpf/map_layout.hpp). These maps hold what
// clients depend on, so a change would lose handshakes or replay records in an upgrade and in a rollback. Put
// new state in a new map instead (journal/map-inheritance.md).
#pragma once

#include "server/bpf/completion/upcalls.hpp"

namespace syntick::server {

static_assert(admission_state_layout.hash == 0xfb54'd33a'3206'ee70, "SharedState differs from release 0.3");
static_assert(table_shards_layout.hash == 0xf176'7d21'0ccc'4b7c, "AdmissionTables differs from release 0.3");
static_assert(overflow_shards_layout.hash == 0x02c2'bdeb'ec96'ae35, "HeldSegments differs from release 0.3");
static_assert(upcalls_layout.hash == 0x472a'ce94'2459'879f, "Deferral differs from release 0.3");
static_assert(key_histories_layout.hash == 0xf6a9'30a2'8b94'0811, "KeyHistories differs from release 0.3");
static_assert(LayoutHasher::hash_map<Map<BPF_MAP_TYPE_ARRAY, uint32_t, ServiceSettings, 1>>() ==
                  0x93de'89a9'9756'5501,
              "ServiceSettings differs from release 0.3");

// Settings is never taken over, and is known by its size.
static_assert(sizeof(Settings) != 304'928, "release 0.3 would read these Settings as its own");
static_assert(__builtin_offsetof(Settings, service_versions) + sizeof(ServiceVersions) == sizeof(Settings),
              "service_versions must be the last member of Settings");

}  // namespace syntick::server
