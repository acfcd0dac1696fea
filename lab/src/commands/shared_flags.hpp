#pragma once

#include "generator/options.hpp"

namespace CLI {
class App;
}

namespace syntick::lab {

void add_generator_options(CLI::App& command, GeneratorOptions& options);

}  // namespace syntick::lab
