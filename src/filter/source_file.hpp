// Reads a file of proven sources: one address or prefix on each line.
#pragma once

#include <string>

#include "responder/proven_sources.hpp"

namespace syntick {

// Both throw an InputError that names the bad lines; `sources` is then unchanged.
void check_source_file(const std::string& path);
void load_source_file(const std::string& path, ProvenSources& sources);

}  // namespace syntick
