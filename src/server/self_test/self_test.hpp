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
  // True if NAT may treat the ports of `service` differently.
  bool may_divert(const Service& service) const { return chains_.has_nat[service.address.is_ipv4()]; }
  // False if the last add_problems() has skipped a test, or has ignored a first failure.
  bool has_final_results() const { return has_final_results_; }

 private:
  // What PREROUTING does to a service's SYN.
  struct Translation {
    std::optional<Checkpoint> service_syn{};
    std::optional<Checkpoint> public_syn{};
    uint32_t obstacles = 0;
    uint16_t port = 0;
    uint64_t chains_version = 0;
    int64_t time_ms = 0;
  };
  // The last test with a SYN, for a completion that the rules refuse without one.
  struct SynControl {
    SelfTestResult result = SelfTestResult::kUnknown;
    uint64_t chains_version = 0;
    int64_t time_ms = 0;
  };
  struct PortState {
    Translation translation{};
    Endpoint listener{};
    int64_t test_time_ms = 0;
    SelfTestResult result = SelfTestResult::kUnknown;
    SelfTestResult synless_result = SelfTestResult::kUnknown;  // of the last test without a SYN
    uint32_t silent_round_count = 0;
    SynControl syn_control{};
  };
  // A pass over the ports of a range, from the last one down.
  struct PortScan {
    uint32_t generation = 0;  // of the ruleset
    int64_t start_ms = 0;
    uint32_t offset = 0;  // of the latest port
    uint32_t remaining_count = 0;
  };
  struct ServiceState {
    Service service{};
    PortState listening_port{};                   // that of the ServiceReport
    uint16_t open_port = 0;                       // replaces that port, which the firewall has refused
    std::map<uint16_t, PortState> other_ports{};  // of a range, which PREROUTING may treat differently
    std::set<uint16_t> translated_ports{};        // on which a SYN has met destination NAT
    PortScan scan{};
    uint32_t tested_obstacles = 0;
    uint32_t client_obstacles = 0;
    uint32_t generation = 0;         // of the ruleset, at the last check
    uint32_t client_generation = 0;  // the same, before a client last met an obstacle
    int64_t client_time_ms = 0;
  };
  // One service in one round.
  struct Target {
    Endpoint endpoint;
    Endpoint public_endpoint;
    Endpoint listener;  // after destination NAT
    MacAddress mac_address;
    SlotKey key;
    uint32_t service_index;
    bool sends_syn = false;
  };

  void read_ruleset();
  Target make_target(const ServiceReport& service, uint16_t port, const HostReport& report,
                     const SlotKey& key) const;
  void inspect_hooks(const HostReport& report, const SlotKey& key);
  uint32_t take_test_obstacles(const Target& target) const;
  void check_container_host(const HostReport& report, ServiceReport& service) const;
  void add_obstacles(ServiceReport& service, uint32_t tested_obstacles);
  std::optional<uint16_t> find_diverted_port(const ServiceReport& service, const HostReport& report,
                                             const SlotKey& key);
  void test_listening_port(ServiceReport& service, const HostReport& report, const SlotKey& key);
  void test_other_ports(const ServiceReport& service, const HostReport& report, const SlotKey& key);
  void test_port(Target target, const HostReport& report, PortState& state);
  SelfTestResult test_service(Target& target, const HostReport& report, PortState& state);
  bool is_syn_due(uint64_t chains_version, int64_t time_ms) const;
  Checkpoint trace_prerouting(const Endpoint& destination, MacAddress mac_address);
  void update_translation(const Target& target, bool needs_syn, Translation& translation);
  SelfTestResult test_with_syn(Target target, PortState& state);
  SelfTestResult repeat_completion(const Target& target, SelfTestResult last_result);
  SelfTestResult try_completion(const Target& target);
  SelfTestResult send_completion(const Target& target);
  SelfTestResult classify_trace(const Target& target, const Trace& trace);

  Interface interface_;
  const Programs& programs_;
  Tracer tracer_;
  ChainMonitor chain_monitor_;
  Chains chains_;
  std::array<uint32_t, 2> device_obstacles_{};  // by is_ipv4
  int64_t inspection_time_ms_ = 0;
  std::array<ServiceState, kMaxServices> states_{};
  bool has_final_results_ = false;
};

}  // namespace syntick::server
