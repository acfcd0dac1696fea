// While an interface has no steering program, stock Linux would reset the moved sessions and the filters'
// clients that reach it. The guard is an nftables table that drops those RSTs, so the clients retransmit. It
// drops nothing else, so a host that keeps it still serves and refuses clients.
#pragma once

#include "packet/service_set.hpp"

namespace syntick::server {

// Replaces an earlier guard. Returns false if the kernel has refused it.
bool add_reset_guard(const ServiceSet& services);
void delete_reset_guard();

}  // namespace syntick::server
