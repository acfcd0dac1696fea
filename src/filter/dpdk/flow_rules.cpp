#include "filter/dpdk/flow_rules.hpp"

#include <netinet/in.h>
#include <rte_ethdev.h>

#include <cstring>
#include <numeric>
#include <utility>

#include "base/endpoint.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

rte_flow_item make_item(rte_flow_item_type type, const void* value = nullptr, const void* mask = nullptr) {
  return {.type = type, .spec = value, .last = nullptr, .mask = mask};
}

// Matches the first `size` bytes of `destination`, and `protocol`.
struct Ipv6Match {
  rte_flow_item_ipv6 value{};
  rte_flow_item_ipv6 mask{};

  Ipv6Match(const Address& destination, size_t size, uint8_t protocol) {
    std::memcpy(&value.hdr.dst_addr, destination.words, size);
    std::memset(&mask.hdr.dst_addr, 0xff, size);
    value.hdr.proto = protocol;
    mask.hdr.proto = 0xff;
  }
  rte_flow_item get_item() const { return make_item(RTE_FLOW_ITEM_TYPE_IPV6, &value, &mask); }
};

}  // namespace

bool FlowRules::are_supported(uint16_t port_id) {
  rte_flow_error error{};
  return rte_flow_flush(port_id, &error) != -ENOSYS;
}

FlowRules::FlowRules(uint16_t port_id, const QueueLayout& layout) : port_id_(port_id), layout_(layout) {
  const auto add_rule = [this](const std::string& name, std::vector<rte_flow_item> pattern, QueueRole role) {
    return (fixed_rules_[name] = create_rule(name, std::move(pattern), role)) != nullptr;
  };
  const rte_flow_item ethernet = make_item(RTE_FLOW_ITEM_TYPE_ETH);

  rte_flow_item_eth arp{};
  rte_flow_item_eth type_mask{};
  arp.hdr.ether_type = htons(RTE_ETHER_TYPE_ARP);
  type_mask.hdr.ether_type = 0xffff;
  add_rule("ARP", {make_item(RTE_FLOW_ITEM_TYPE_ETH, &arp, &type_mask)}, QueueRole::kControl);

  constexpr size_t kSolicitedNodePrefixSize = 13;
  const Ipv6Match solicitation(parse_address("ff02::1:ff00:0"), kSolicitedNodePrefixSize, IPPROTO_ICMPV6);
  add_rule("neighbour solicitations", {ethernet, solicitation.get_item()}, QueueRole::kControl);

  const rte_flow_item_tcp no_flags{};
  rte_flow_item_tcp syn_mask{};
  syn_mask.hdr.tcp_flags = RTE_TCP_SYN_FLAG;
  const rte_flow_item segment = make_item(RTE_FLOW_ITEM_TYPE_TCP, &no_flags, &syn_mask);
  has_segment_rules_ = add_rule("IPv4 segments", {ethernet, make_item(RTE_FLOW_ITEM_TYPE_IPV4), segment},
                                QueueRole::kSegments);
  has_segment_rules_ &= add_rule("IPv6 segments", {ethernet, make_item(RTE_FLOW_ITEM_TYPE_IPV6), segment},
                                 QueueRole::kSegments);
}

FlowRules::~FlowRules() {
  rte_flow_error error{};
  rte_flow_flush(port_id_, &error);
}

void FlowRules::set_host_addresses(const std::vector<Address>& addresses) {
  constexpr std::pair<uint8_t, const char*> kProtocols[] = {
      {IPPROTO_UDP, "UDP"}, {IPPROTO_TCP, "TCP"}, {IPPROTO_ICMPV6, "ICMPv6"}};
  const std::lock_guard lock(mutex_);
  Rules previous_rules = std::exchange(host_rules_, {});
  for (const Address& address : addresses) {
    for (const auto& [protocol, protocol_name] : kProtocols) {
      const std::string name = fmt::format("{} to {}", protocol_name, format_address(address));
      // VLANs share their link-local address.
      if (host_rules_.contains(name) || (protocol == IPPROTO_ICMPV6 && address.is_ipv4())) continue;
      const Rules::node_type previous = previous_rules.extract(name);
      host_rules_[name] = previous ? previous.mapped() : create_host_rule(name, address, protocol);
    }
  }
  for (const auto& [name, rule] : previous_rules) {
    rte_flow_error error{};
    if (rule != nullptr) rte_flow_destroy(port_id_, rule, &error);
  }
}

std::vector<std::string> FlowRules::list_rules(bool is_accepted) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const Rules* rules : {&fixed_rules_, &host_rules_}) {
    for (const auto& [name, rule] : *rules) {
      if ((rule != nullptr) == is_accepted) names.push_back(name);
    }
  }
  return names;
}

// One rule for each protocol, because the n-tuple filters of Intel's cards need one.
rte_flow* FlowRules::create_host_rule(const std::string& name, const Address& address,
                                      uint8_t protocol) const {
  rte_flow_item_ipv4 ipv4{};
  rte_flow_item_ipv4 ipv4_mask{};
  ipv4.hdr.dst_addr = address.words[3];
  ipv4.hdr.next_proto_id = protocol;
  ipv4_mask.hdr.dst_addr = UINT32_MAX;
  ipv4_mask.hdr.next_proto_id = 0xff;
  const Ipv6Match ipv6(address, sizeof(address), protocol);
  std::vector<rte_flow_item> pattern = {
      make_item(RTE_FLOW_ITEM_TYPE_ETH),
      address.is_ipv4() ? make_item(RTE_FLOW_ITEM_TYPE_IPV4, &ipv4, &ipv4_mask) : ipv6.get_item()};
  if (protocol != IPPROTO_ICMPV6)
    pattern.push_back(make_item(protocol == IPPROTO_TCP ? RTE_FLOW_ITEM_TYPE_TCP : RTE_FLOW_ITEM_TYPE_UDP));
  return create_rule(name, std::move(pattern), QueueRole::kControl);
}

rte_flow* FlowRules::create_rule(const std::string& name, std::vector<rte_flow_item> pattern,
                                 QueueRole role) const {
  const bool is_control = role == QueueRole::kControl;
  rte_flow_attr attributes{};
  attributes.ingress = 1;
  attributes.priority = is_control ? 0 : 1;  // BGP's segments match both kinds
  pattern.push_back(make_item(RTE_FLOW_ITEM_TYPE_END));

  std::vector<uint16_t> queues(is_control ? 1 : layout_.worker_count);
  std::iota(queues.begin(), queues.end(),
            is_control ? layout_.get_control_queue() : layout_.get_first_segment_queue());
  const rte_flow_action_queue queue{queues.front()};
  rte_flow_action_rss hash{};
  hash.types = RTE_ETH_RSS_TCP;
  hash.queue = queues.data();
  hash.queue_num = static_cast<uint32_t>(queues.size());
  rte_flow_action actions[] = {{RTE_FLOW_ACTION_TYPE_QUEUE, &queue}, {RTE_FLOW_ACTION_TYPE_END, nullptr}};
  rte_flow_error error{};
  rte_flow* rule = nullptr;
  // With one queue first: igb accepts any pattern before an RSS action, and applies that to every frame.
  if (rte_flow_validate(port_id_, &attributes, pattern.data(), actions, &error) == 0) {
    if (queues.size() > 1) actions[0] = {RTE_FLOW_ACTION_TYPE_RSS, &hash};
    rule = rte_flow_create(port_id_, &attributes, pattern.data(), actions, &error);
  }
  if (rule == nullptr) {
    log_warning("the card refused the flow rule for {} ({}); under overload those frames are lost like SYNs",
                name, error.message != nullptr ? error.message : "no reason given");
  }
  return rule;
}

}  // namespace syntick
