#pragma once

#include <stdexcept>

namespace syntick {

enum ExitCode : int {
  kExitSuccess = 0,
  kExitFailure = 1,       // the operation failed or was refused
  kExitInvalidInput = 2,  // an argument or an input file is invalid
};

// An invalid argument or input file. The message names the value and the fix. Exits with kExitInvalidInput;
// any other exception exits with kExitFailure.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace syntick
