// Proves that a cookie opens a connection on this host, by opening one for each service
// (docs/server.md).
#pragma once

#include <map>
#include <optional>

#include "server/loader/programs.hpp"
#include "server/self_test/chain_monitor.hpp"
#include "server/self_test/results.hpp"
#include "server/self_test/tracer.hpp"

namespace syntick::server {

class SelfTest {
 public:
  // Needs the capabilities that load a BPF program.
  SelfTest(Interface interface, const Programs& programs, const Injector& injector);

  // Readable when the ruleset has changed, and add_problems() is due.
  int get_descriptor() const { return chain_monitor_.get_descriptor(); }

  // The steering program must be attached, and have the services of `report` and a lease of `keys`.
  // Throws std::system_error.
  void add_problems(HostReport& report, const LiveKeys& keys);
  // After add_problems(): true if the firewall or the routes have stopped the test before TCP.
  bool is_refused(uint32_t service_index) const {
    return states_[service_index].listening_port.result == SelfTestResult::kRefused;
  }
  // After add_problems(): the lowest ports of `service` that lead to a listener, directly or by NAT. The
  // first is one that has opened the test's connection, if any has, because a firewall may close the others.
  std::vector<uint16_t> list_listening_ports(const ServiceReport& service) const;
  // True if a DNAT or TPROXY rule may match `service`.
  bool may_divert(const Service& service) const;

 private:
  // What PREROUTING does to a service's SYN.
  struct Translation {
    std::optional<Checkpoint> service_syn{};
    std::optional<Checkpoint> public_syn{};
    bool drops_early_ack = false;  // which precedes its SYN; known only on a bridge
    uint16_t port = 0;
    uint64_t chains_version = 0;
    int64_t time_ms = 0;
  };
  // Whether the rules of one generation pass the SYN of a refused completion.
  struct SynControl {
    uint32_t generation = 0;
    uint32_t attempt_count = 0;
    bool is_accepted = false;
  };
  struct PortState {
    Translation translation{};
    Endpoint listener{};
    int64_t test_time_ms = 0;
    SelfTestResult result = SelfTestResult::kUnknown;
    bool is_source_refused = false;  // so the completion may not show what later rules do
    uint32_t silent_round_count = 0;
    SynControl syn_control{};
  };
  struct ServiceState {
    Service service{};
    PortState listening_port{};                   // that of the ServiceReport
    std::map<uint16_t, PortState> other_ports{};  // of a range, which PREROUTING may treat differently
  };
  // One family at the last update_opening_table().
  struct OpeningTableState {
    bool is_needed = false;
    bool had_rule = false;
    bool had_legacy_rule = true;  // as it may have before this process
    bool had_known_user = false;  // of conntrack: the table, or a rule of nftables
    bool trusts_hooks = false;    // which no known user of conntrack explains
    int64_t release_end_ms = 0;
    int64_t deletion_ms = 0;  // 0 unless conntrack's last user has gone
  };
  // One service in one round.
  struct Target {
    Endpoint endpoint;
    Endpoint public_endpoint;
    Endpoint listener;  // after destination NAT
    MacAddress mac_address;
    SlotKey key;
    uint32_t service_index;
    bool is_listening_port;  // that of the ServiceReport
  };

  void read_ruleset();
  bool update_opening_table();
  bool attach_observers(bool is_ipv4);
  void test_other_ports(const ServiceReport& service, const HostReport& report, const SlotKey& key);
  void test_port(const ServiceReport& service, uint16_t port, const HostReport& report, const SlotKey& key,
                 PortState& state);
  void store_redirects(const HostReport& report);
  SelfTestResult test_service(Target& target, const HostReport& report, PortState& state);
  void update_translation(const Target& target, bool needs_syn, Translation& translation);
  Checkpoint trace_prerouting(const Endpoint& destination, const Target& target);
  bool is_syn_accepted(const Target& target, SynControl& control);
  bool detect_dropped_ack(const Target& target);
  SelfTestResult repeat_completion(const Target& target, SelfTestResult last_result,
                                   SelfTestResult refusal_result = SelfTestResult::kRefused);
  SelfTestResult try_completion(const Target& target);
  SelfTestResult classify_trace(const Target& target, const Trace& trace);

  Interface interface_;
  bool is_bridge_;
  const Programs& programs_;
  Tracer tracer_;
  ChainMonitor chain_monitor_;
  Chains chains_;
  RuleFeatures rule_features_;
  std::array<OpeningTableState, 2> opening_tables_{};  // by is_ipv4
  std::map<uint32_t, Endpoint> redirects_;             // a copy of the BPF map
  std::array<ServiceState, kMaxServices> states_{};
};

}  // namespace syntick::server
