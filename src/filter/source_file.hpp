// Reads a file of proven or blocked sources: one address or prefix on each line.
#pragma once

#include <string>
#include <vector>

#include "base/endpoint.hpp"
#include "responder/proven_sources.hpp"

namespace syntick {

// Both throw an InputError that names the bad lines; `sources` is then unchanged.
void check_source_file(const std::string& path);
void load_source_file(const std::string& path, ProvenSources& sources);

inline constexpr size_t kMaxBlockedPrefixCount = 2'000'000;

// Throws likewise.
std::vector<Prefix> read_blocked_sources(const std::string& path);

}  // namespace syntick
