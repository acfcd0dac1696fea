#pragma once

#include "generator/options.hpp"

namespace CLI {
class App;
}

namespace syntick::lab {

void add_datagram_options(CLI::App& command, DatagramFormat& format, uint32_t& datagrams_per_send);
void add_generator_options(CLI::App& command, GeneratorOptions& options);

}  // namespace syntick::lab
