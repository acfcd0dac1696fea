// Loads, attaches and supplies the XDP program that `syntick server --xdp` puts in front of its tc program.
#pragma once

#include <deque>
#include <mutex>

#include "base/netlink.hpp"
#include "node/host_check.hpp"
#include "node/node.hpp"
#include "server/abi/floods.hpp"
#include "server/loader/programs.hpp"

namespace syntick::server {

// The tc program does all that this one does, so a problem with XDP is reported but leaves the node ready.
class XdpFront {
 public:
  // Requires CAP_SYS_ADMIN.
  XdpFront(Node& node, Interface interface, const Programs& programs, FloodState& floods);

  // For any thread.
  bool is_active() const { return has_started_ && !get_problem(); }
  std::optional<std::string> get_problem() const;
  uint64_t count_frames(size_t result_index) const;

 private:
  void load_program();
  void run(WorkerContext& context);
  bool is_steering_attached() const;
  void follow_interface();
  void set_problem(const std::optional<std::string>& problem);

  Interface interface_;
  const Programs& programs_;
  FloodState& floods_;
  uint32_t position_;  // in the InterfaceTable
  std::optional<BpfObject> object_;
  int program_ = -1;
  int count_map_ = -1;
  FileDescriptor old_program_;
  bool has_attached_ = false;
  std::string attachment_error_;  // final, because each attempt may reset the link
  std::atomic<bool> has_started_ = false;
  mutable std::mutex mutex_;
  std::optional<std::string> problem_;
};

// Adds the status and the metrics of all interfaces. `fronts` is empty without --xdp.
void report_xdp_fronts(Node& node, const std::deque<XdpFront>& fronts);

// Says what --xdp would do on `interface`. If `is_enabled`, what prevents that is a problem.
void check_xdp(const Interface& interface, bool is_enabled, HostCheck& check);

// These require CAP_SYS_ADMIN, and ignore any program but a server's.
bool has_xdp_front(const Interface& interface);
void detach_xdp_front(const Interface& interface);

}  // namespace syntick::server
