// Loads the kernel modules whose functions the BPF programs call.
#pragma once

namespace syntick::server {

// Linux loads them on demand for these requests. That registers no hook, so nothing is tracked or translated.
void load_netfilter_modules();

// After load_netfilter_modules(). In some builds, such as Debian's of Linux 7.3, the BTF of nf_conntrack has
// its own copies of an entry's types, so the verifier lets no program set its mark or translation.
bool can_edit_conntrack_entries();

}  // namespace syntick::server
