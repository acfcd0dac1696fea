#pragma once

#include <string>

#include "base/errors.hpp"

namespace syntick {

// The message of the InputError that `action` throws.
template <class Action>
std::string get_input_error(Action action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "(no InputError)";
}

}  // namespace syntick
