#include "server/self_test/tracer.hpp"

#include <bpf/bpf.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <linux/netfilter_ipv4.h>

#include <atomic>
#include <climits>

#include "admission/random_key.hpp"
#include "base/clock.hpp"
#include "base/endpoint.hpp"
#include "bpf/links.hpp"

namespace syntick {

std::span<const uint8_t> get_tracer_bpf_object();

namespace server {
namespace {

// With receive packet steering, another CPU handles the segment.
constexpr int kTraceTimeoutMs = 10;
constexpr int64_t kUnusedHookLifetimeMs = 60'000;

// In repair mode a socket closes without a segment and without TIME_WAIT. Returns whether there was any.
bool close_new_connections(int listener) {
  for (bool has_any = false;; has_any = true) {
    const FileDescriptor connection(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.is_open()) return has_any;
    set_socket_option(connection.get(), IPPROTO_TCP, TCP_REPAIR, 1);
  }
}

}  // namespace

Tracer::Tracer(const Programs& programs, const Injector& injector, uint32_t interface_index,
               uint16_t excluded_port)
    : injector_(injector), interface_index_(interface_index), object_(get_tracer_bpf_object()) {
  for (const char* name : {"recent_aborts", "settings"})
    object_.reuse_map(name, programs.get_object().get_map_descriptor(name));
  declare_netfilter_programs(object_);
  object_.load();
  state_ = object_.map_value<TracerState>("tracer_state");
  lookup_link_ = link_to_socket_lookup(object_.get_program_descriptor("syntick_lookup"));
  // Linux gives a hook's priority to only one BPF program, which makes the source port this process's own.
  static_assert(kSelfTestPortCount == kMaxPriorityCount);
  state_->source_port = kFirstSelfTestPort + find_free_priority([&](int offset) {
                          if (kFirstSelfTestPort + offset == excluded_port)
                            throw std::system_error(EBUSY, std::generic_category(),
                                                    "cannot reserve the self-test's source port");
                          for (const bool is_ipv4 : {true, false}) {
                            output_links_[is_ipv4] =
                                link_to_netfilter(object_.get_program_descriptor("syntick_output"), is_ipv4,
                                                  NF_INET_LOCAL_OUT, INT_MIN + 1 + offset);
                          }
                        });
}

Segment Tracer::make_syn(const Endpoint& destination) const {
  return {.flow = {get_self_test_address(destination.address.is_ipv4()), destination.address,
                   state_->source_port, destination.port},
          .sequence = static_cast<uint32_t>(generate_random_key().low),
          .window = 64240,
          .flags = kSyn,
          .options = {.timestamp_value = 1,
                      .timestamp_echo = 0,
                      .mss = 1440,
                      .window_scale = 7,
                      .has_mss = true,
                      .has_window_scale = true,
                      .sack_permitted = true,
                      .has_timestamps = true}};
}

Checkpoint Tracer::trace_syn(const Segment& syn, MacAddress mac_address, Hook hook) {
  attach_hook(hook, syn.flow.is_ipv4());
  return trace_syn(syn, mac_address,
                   hook == Hook::kBeforePrerouting ? &Trace::before_prerouting : &Trace::after_prerouting);
}

Checkpoint Tracer::trace_syn(const Segment& syn, MacAddress mac_address, Checkpoint Trace::* checkpoint) {
  Trace trace{};
  (trace.*checkpoint).is_last = true;
  inject_segment(syn, mac_address, Stage::kDeliver, trace);
  for (int waited_ms = 0; waited_ms < kTraceTimeoutMs && !(get_trace().*checkpoint).is_reached; ++waited_ms)
    sleep_ms(1);
  const Checkpoint result = get_trace().*checkpoint;
  state_->has_lost_syn |= !result.is_reached;
  return result;
}

bool Tracer::trace_completion(const Segment& completion, MacAddress mac_address,
                              const std::function<bool()>& is_finished) {
  pollfd listener{get_listener(completion.flow.is_ipv4()), POLLIN, 0};
  close_new_connections(listener.fd);  // an earlier test's, which opened after its timeout
  inject_segment(completion, mac_address, Stage::kResubmit, {});
  for (int waited_ms = 0; waited_ms < kTraceTimeoutMs; ++waited_ms) {
    if (poll(&listener, 1, 1) > 0 || is_finished()) break;
  }
  return close_new_connections(listener.fd);
}

Trace Tracer::get_trace() const {
  const auto load_checkpoint = [](Checkpoint& checkpoint) {
    return std::atomic_ref(checkpoint.is_reached).load() ? checkpoint : Checkpoint{};
  };
  // In reverse order, so that no checkpoint is reached without those before it.
  Trace trace{};
  trace.is_reset = std::atomic_ref(state_->trace.is_reset).load();
  trace.listener = load_checkpoint(state_->trace.listener);
  trace.after_prerouting = load_checkpoint(state_->trace.after_prerouting);
  trace.before_prerouting = load_checkpoint(state_->trace.before_prerouting);
  return trace;
}

void Tracer::attach_hook(Hook hook, bool is_ipv4) {
  HookLink& entry = hook_links_[is_ipv4][static_cast<size_t>(hook)];
  entry.last_use_ms = get_boot_time_ms();
  if (entry.link.is_open()) return;
  const bool is_first = hook == Hook::kBeforePrerouting;
  const int offset = 1 + state_->source_port - kFirstSelfTestPort;
  entry.link =
      link_to_netfilter(object_.get_program_descriptor(is_first ? "syntick_first" : "syntick_last"), is_ipv4,
                        NF_INET_PRE_ROUTING, is_first ? INT_MIN + offset : INT_MAX - offset);
}

bool Tracer::has_hook(Hook hook, bool is_ipv4) const {
  return hook_links_[is_ipv4][static_cast<size_t>(hook)].link.is_open();
}

void Tracer::finish_round() {
  std::atomic_ref(state_->sequence).store(0);  // the hooks read no packet until the next round
  for (auto& entries : hook_links_) {
    for (HookLink& entry : entries) {
      if (get_boot_time_ms() - entry.last_use_ms > kUnusedHookLifetimeMs) entry.link = {};
    }
  }
}

void Tracer::inject_segment(Segment segment, MacAddress mac_address, Stage stage,
                            const Trace& initial_trace) {
  segment.ttl = 1;  // so that the host never forwards it
  std::atomic_ref(state_->sequence).store(segment.sequence);
  std::atomic_ref(state_->acknowledgement).store(segment.acknowledgement);
  state_->source = {segment.flow.source, segment.flow.source_port};
  state_->trace = initial_trace;
  uint8_t mac_addresses[2 * kMacAddressSize] = {};
  store_mac_address(mac_addresses, mac_address);
  mac_addresses[kMacAddressSize] = 0x02;  // locally administered
  // A failure shows as a loss.
  static_cast<void>(injector_.inject_segment(segment, interface_index_, mac_addresses, stage));
}

// The listener is bound to an address that the host does not have, so only the lookup program leads to it.
int Tracer::get_listener(bool is_ipv4) {
  if (listeners_[is_ipv4].is_open()) return listeners_[is_ipv4].get();
  const SocketAddress address({get_self_test_address(is_ipv4), 0});
  FileDescriptor listener(
      check_system_call(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot create the self-test's IPv{} listener", is_ipv4 ? 4 : 6));
  const int descriptor = listener.get();
  set_socket_option(descriptor, IPPROTO_IP, IP_TRANSPARENT, 1);
  // Its connections have the service's port, which a restarting application must be able to bind.
  set_socket_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(descriptor, SOL_SOCKET, SO_ATTACH_BPF, object_.get_program_descriptor("syntick_listen"));
  check_system_call(bind(descriptor, address.get(), address.get_size()),
                    "cannot bind the self-test's listener");
  check_system_call(listen(descriptor, kMaxServices), "cannot start the self-test's listener");
  const uint32_t key = is_ipv4;
  check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor("listeners"), &key, &descriptor, BPF_ANY),
                   "register the self-test's listener");
  listeners_[is_ipv4] = std::move(listener);
  return descriptor;
}

}  // namespace server
}  // namespace syntick
