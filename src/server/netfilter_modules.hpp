// Loads the kernel modules whose functions the BPF programs call.
#pragma once

namespace syntick::server {

// Linux loads them on demand for these requests. That registers no hook, so nothing is tracked or translated.
void load_netfilter_modules();

}  // namespace syntick::server
