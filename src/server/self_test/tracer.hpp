// Injects a segment of the self-test's flow into the interface's receive path, and reports how far it gets.
#pragma once

#include <array>
#include <functional>

#include "bpf/object.hpp"
#include "server/abi/observers.hpp"
#include "server/loader/injector.hpp"
#include "server/loader/programs.hpp"

namespace syntick::server {

// The checkpoints of a Trace that need a netfilter hook.
enum class Hook : uint8_t { kBeforePrerouting, kAfterPrerouting };

class Tracer {
 public:
  // Needs the capabilities that load a BPF program. Its source port is never `excluded_port`.
  Tracer(const Programs& programs, const Injector& injector, uint32_t interface_index,
         uint16_t excluded_port);

  uint16_t get_source_port() const { return state_->source_port; }
  // A SYN from the self-test's source, with a random sequence number.
  Segment make_syn(const Endpoint& destination) const;

  // Drops `syn` at `hook`, so that no later rule counts it. The result is not reached if the SYN was lost.
  Checkpoint trace_syn(const Segment& syn, MacAddress mac_address, Hook hook);
  // The same for `checkpoint`, whose program must be attached.
  Checkpoint trace_syn(const Segment& syn, MacAddress mac_address, Checkpoint Trace::* checkpoint);

  // Waits until a connection opens, `is_finished()` or a timeout. Returns whether one opened, and closes it.
  bool trace_completion(const Segment& completion, MacAddress mac_address,
                        const std::function<bool()>& is_finished);
  Trace get_trace() const;

  // Every received packet passes an attached hook, so the hooks are attached only while they are in use.
  void attach_hook(Hook hook, bool is_ipv4);
  bool has_hook(Hook hook, bool is_ipv4) const;
  void finish_round();

 private:
  struct HookLink {
    FileDescriptor link;
    int64_t last_use_ms = 0;
  };

  void inject_segment(Segment segment, MacAddress mac_address, Stage stage, const Trace& initial_trace);
  int get_listener(bool is_ipv4);

  const Injector& injector_;
  uint32_t interface_index_;
  BpfObject object_;
  std::shared_ptr<TracerState> state_;
  FileDescriptor lookup_link_;
  // By is_ipv4. The listeners close first, so that no RST of theirs leaves the host.
  std::array<FileDescriptor, 2> output_links_;
  std::array<std::array<HookLink, 2>, 2> hook_links_;
  std::array<FileDescriptor, 2> listeners_;
};

}  // namespace syntick::server
