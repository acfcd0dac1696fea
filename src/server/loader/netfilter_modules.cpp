#include "server/loader/netfilter_modules.hpp"

#include <bpf/btf.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <netinet/in.h>

#include <filesystem>
#include <memory>
#include <system_error>

#include "base/log.hpp"
#include "base/netlink.hpp"

namespace syntick::server {
namespace {

bool has_unique_conntrack_types() {
  using Btf = std::unique_ptr<btf, decltype(&btf__free)>;
  if (!std::filesystem::exists("/sys/kernel/btf/nf_conntrack")) return true;
  const Btf kernel_types(btf__load_vmlinux_btf(), btf__free);
  const Btf module_types(btf__load_module_btf("nf_conntrack", kernel_types.get()), btf__free);
  if (!kernel_types || !module_types) return false;
  for (uint32_t id = btf__type_cnt(kernel_types.get()); id < btf__type_cnt(module_types.get()); ++id) {
    const std::string_view name =
        btf__name_by_offset(module_types.get(), btf__type_by_id(module_types.get(), id)->name_off);
    if (name != "nf_conn___init") continue;
    log_info(
        "this kernel's BTF has duplicate conntrack types, so beside NAT, the ACK that opens a translated or "
        "marked "
        "connection is untracked");
    return false;
  }
  return true;
}

}  // namespace

void load_netfilter_modules() {
  NetlinkSocket netlink(NETLINK_NETFILTER);
  netlink.request_dump(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET_STATS_CPU, nfgenmsg{},
                       "load the nf_conntrack_netlink module", {});
  const auto name_redirect_target = [](nlmsghdr& message) {
    mnl_attr_put_strz(&message, NFTA_COMPAT_NAME, "REDIRECT");
    mnl_attr_put_u32(&message, NFTA_COMPAT_REV, 0);
    mnl_attr_put_u32(&message, NFTA_COMPAT_TYPE, htonl(1));
  };
  try {
    netlink.request_object(NFNL_SUBSYS_NFT_COMPAT << 8 | NFNL_MSG_COMPAT_GET, nfgenmsg{AF_INET, 0, 0},
                           "load the nf_nat module", {}, name_redirect_target);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // A kernel may have nf_nat without iptables. If it lacks nf_nat, loading the programs fails.
  }
}

bool can_edit_conntrack_entries() {
  static const bool kCanEdit = has_unique_conntrack_types();
  return kCanEdit;
}

}  // namespace syntick::server
