#include "server/self_test/results.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "server/host/causes.hpp"

namespace syntick::server {
namespace {

// Where the packets may be for something other than a local socket, or no cookie can open a connection, the
// steering program must leave them alone. Elsewhere it still tries a filter's cookies, which Linux would
// reset.
Policy get_max_policy(SelfTestResult failure) {
  using enum SelfTestResult;
  if (failure == kForwarded) return Policy::kForward;
  constexpr SelfTestResult kForeignResults[] = {kForeignAddress, kVirtualService, kIntercepted, kRewritten,
                                                kHandoffLost,    kSynNotObserved, kNotTracked,  kRefused};
  return std::ranges::count(kForeignResults, failure) != 0 ? Policy::kStock : Policy::kAcceptOnly;
}

std::string describe_failure(SelfTestResult failure, const Endpoint& listener, const Interface& interface,
                             const Problems& device_causes, const ServiceReport& report) {
  using enum SelfTestResult;
  const std::string name = format_service(report.service);
  const auto describe_cause = [&](std::string_view observation) {
    Problems causes = device_causes;
    if (failure == kHandoffLost)
      append_problems(causes, check_packet_sockets(interface, report.service.address.is_ipv4()));
    return fmt::format("the self-test's cookie for {} opened no connection: {}", name,
                       causes.empty() ? observation : causes.front());
  };
  switch (failure) {
    case kForeignAddress:
      return fmt::format(
          "this host does not have the address of {}; add it to an interface, or correct --service", name);
    case kForwarded:
      return fmt::format(
          "NAT forwards {0} to {1}; run another `syntick server` in the listener's network namespace, with "
          "--service {1} --public-address {0}, and keep this one running for this host's firewall",
          name, format_endpoint(listener));
    case kTranslatedHere:
      return fmt::format(
          "this host itself redirects {0}, the --public-address of {1}; use --service {0} instead of both "
          "options",
          format_endpoint(report.public_endpoint), name);
    case kVirtualService:
      return describe_virtual_service(report.service);
    case kSynNotObserved:
      return fmt::format(
          "the firewall's verdict on a SYN for {} cannot be observed; exempt the service from tc programs "
          "that "
          "change a packet's hash",
          name);
    case kNoListener:
      if (!device_causes.empty()) return device_causes.front();
      return fmt::format("no socket listens on {}; start the application, or correct --service",
                         listener == Endpoint{report.service.address, report.listening_port}
                             ? name
                             : fmt::format("{}, to which NAT sends {}", format_endpoint(listener), name));
    case kUnusableListener:
      return fmt::format(
          "the listener of {} uses MPTCP, TCP-MD5 or TCP-AO, so it cannot accept a cookie; make the "
          "application listen with plain TCP",
          name);
    case kNotTracked:
      return describe_cause(
          "conntrack missed its handshake; let the link-layer broadcasts on lo reach conntrack, and on a "
          "host with NAT load the modules nf_tables and nft_ct");
    case kNotAssigned:
      return describe_cause(
          "Linux refused its handshake; compare the keyring's TCP options with the sysctls");
    case kCompletionDropped:
      return describe_cause(
          fmt::format("a tc program, a tc filter or an ingress chain of interface {} passes SYNs but drops "
                      "the ACK; let it pass ACKs whose SYN it has not seen",
                      interface.name));
    case kIntercepted:
      return describe_cause(
          fmt::format("a tc program or filter of interface {} drops or redirects the packets from {}; let "
                      "them reach the IP layer",
                      interface.name, format_address(get_self_test_address(listener.address.is_ipv4()))));
    case kRewritten:
      return describe_cause(
          "a rule or a tc program rewrites the destination without conntrack; use a NAT rule instead");
    case kHandoffLost:
      return describe_cause(
          "the ACK lost its listener on the way to TCP; exempt the service from TPROXY rules, and from tc "
          "programs that redirect packets or assign sockets");
    case kRefused:
      return fmt::format(
          "the firewall or the routes refuse the self-test's client {}, so {} is untested; open the port, "
          "and "
          "accept that address",
          format_address(get_self_test_address(listener.address.is_ipv4())), name);
    case kAckRefused:
      return describe_cause(fmt::format(
          "the rules accept its SYN but refuse its ACK; accept {}, and on a host with NAT accept either "
          "`ct state untracked` or `ct direction reply`",
          format_address(get_self_test_address(listener.address.is_ipv4()))));
    case kConntrackFull:
      return describe_cause("the conntrack table is full; raise net.netfilter.nf_conntrack_max");
    case kNotOpened:
      return describe_cause(
          "TCP discarded the ACK; look for the reason in `nstat` and in the security modules' logs");
    default:
      return fmt::format("the self-test's packets for {} have not arrived on interface {}; bring it up", name,
                         interface.name);
  }
}

}  // namespace

void add_self_test_problem(SelfTestResult result, const Endpoint& listener, const Interface& interface,
                           const HostReport& host, ServiceReport& report) {
  if (is_success(result)) return;
  report.policy = std::min(report.policy, get_max_policy(result));
  if (host.problems.empty() && report.problems.empty())
    report.problems.push_back(
        describe_failure(result, listener, interface, host.devices.failure_causes, report));
}

}  // namespace syntick::server
