#include "base/capabilities.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/system_call.hpp"

namespace syntick {
namespace {

using CapabilitySets = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

CapabilitySets get_capability_sets() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  CapabilitySets sets{};
  check_system_call(syscall(SYS_capget, &header, sets.data()), "cannot read the capabilities");
  return sets;
}

}  // namespace

bool has_capability(int capability) {
  return (get_capability_sets().at(CAP_TO_INDEX(capability)).effective & CAP_TO_MASK(capability)) != 0;
}

void retain_capabilities(const std::vector<int>& capabilities) {
  CapabilitySets sets{};
  for (const int capability : capabilities) {
    if (!has_capability(capability)) continue;
    __user_cap_data_struct& set = sets.at(CAP_TO_INDEX(capability));
    set.permitted |= CAP_TO_MASK(capability);
    set.effective = set.permitted;
  }
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  check_system_call(syscall(SYS_capset, &header, sets.data()), "cannot drop capabilities");
  // Or root would regain them with execve.
  check_system_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "cannot set PR_SET_NO_NEW_PRIVS");
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace syntick
