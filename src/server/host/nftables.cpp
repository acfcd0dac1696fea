#include "server/host/nftables.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <system_error>

#include "base/file_descriptor.hpp"

namespace syntick::server {
namespace {

// The extensions of iptables that use a packet's state or mark in conntrack.
constexpr std::string_view kStateExtensions[] = {"conntrack", "state", "CONNMARK"};

bool is_state_match(const nlattr* expression) {
  NetlinkAttributes attributes = parse_nested_attributes(expression);
  NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
  std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
  if (name == "ct") {
    const uint32_t key = ntohl(mnl_attr_get_u32(data[NFTA_CT_KEY]));
    return key == NFT_CT_STATE || key == NFT_CT_MARK;
  }
  if (name != "match" && name != "target") return false;
  name = mnl_attr_get_str(data[name == "match" ? uint16_t{NFTA_MATCH_NAME} : uint16_t{NFTA_TARGET_NAME}]);
  return std::ranges::count(kStateExtensions, name) != 0;
}

}  // namespace

void query_nftables(uint16_t type, uint8_t family, const NetlinkSocket::ReplyHandler& handle_reply,
                    const NetlinkSocket::AttributeWriter& edit_request) {
  NetlinkSocket socket(NETLINK_NETFILTER);
  socket.allow_concurrent_changes();  // each leads to another query
  try {
    socket.request_dump(NFNL_SUBSYS_NFTABLES << 8 | type, nfgenmsg{family, NFNETLINK_V0, 0},
                        "list the nftables ruleset", handle_reply, edit_request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;  // otherwise the kernel lacks nftables
  }
}

uint32_t read_ruleset_generation() {
  uint32_t generation = 0;
  query_nftables(
      NFT_MSG_GETGEN, 0,
      [&](const nlmsghdr& reply) {
        generation = ntohl(mnl_attr_get_u32(parse_attributes(reply, sizeof(nfgenmsg))[NFTA_GEN_ID]));
      },
      [](nlmsghdr& request) { request.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK; });
  return generation;
}

std::array<bool, 2> find_state_rules() {
  std::array<bool, 2> has_rules{};
  query_nftables(NFT_MSG_GETRULE, 0, [&](const nlmsghdr& reply) {
    const nlattr* expressions = parse_attributes(reply, sizeof(nfgenmsg))[NFTA_RULE_EXPRESSIONS];
    if (std::ranges::none_of(list_nested_attributes(expressions), is_state_match)) return;
    const uint8_t family = get_header<nfgenmsg>(reply).nfgen_family;
    has_rules[true] |= family != NFPROTO_IPV6;
    has_rules[false] |= family != NFPROTO_IPV4;
  });
  return has_rules;
}

// The kernel's headers for these two requests do not compile as C++.
bool has_legacy_state_rules(bool is_ipv4) {
  constexpr int kGetInfo = 64, kGetEntries = 65;
  constexpr size_t kNameSize = 32, kInfoSize = 84, kEntriesOffset = 40;
  const FileDescriptor descriptor(socket(is_ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::string buffer = "filter";
  const auto send_request = [&](int option, socklen_t size) {
    buffer.resize(size);
    return getsockopt(descriptor.get(), is_ipv4 ? SOL_IP : SOL_IPV6, option, buffer.data(), &size) == 0;
  };
  if (!send_request(kGetInfo, kInfoSize)) return true;
  uint32_t rules_size = 0;  // the last member of the first reply, and the second of the next request
  std::memcpy(&rules_size, &buffer[kInfoSize - sizeof(rules_size)], sizeof(rules_size));
  std::memcpy(&buffer[kNameSize], &rules_size, sizeof(rules_size));
  return !send_request(kGetEntries, kEntriesOffset + rules_size) ||
         std::ranges::any_of(kStateExtensions, [&](std::string_view name) {
           return buffer.find(std::string(name) + '\0') != std::string::npos;
         });
}

}  // namespace syntick::server
