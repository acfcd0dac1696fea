#pragma once

#include "base/interface.hpp"

namespace syntick::lab {

// Moves the calling thread. Throws std::system_error.
void enter_network_namespace(const std::string& path);
// Throws InputError unless every address in this network namespace is a lab, loopback or IPv6 link-local one.
void require_lab_namespace();

// Throws InputError unless `name` is a veth whose name starts with "lab", in a lab namespace.
Interface find_lab_interface(const std::string& name);

}  // namespace syntick::lab
