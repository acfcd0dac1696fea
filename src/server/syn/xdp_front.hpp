// Loads, attaches and supplies the XDP program that `syntick server --xdp` puts in front of its tc program.
#pragma once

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
  // Requires CAP_SYS_ADMIN. Unless `is_enabled`, only removes the program that an earlier process left.
  XdpFront(Node& node, Interface interface, const Programs& programs, FloodState& floods, bool is_enabled);

 private:
  void load_program();
  void run(WorkerContext& context);
  bool is_steering_attached() const;
  void follow_interface();
  void set_problem(const std::optional<std::string>& problem);
  std::optional<std::string> get_problem() const;

  Interface interface_;
  const Programs& programs_;
  FloodState& floods_;
  std::optional<BpfObject> object_;
  int program_ = -1;
  FileDescriptor old_program_;
  bool has_attached_ = false;
  std::string attachment_error_;  // final, because each attempt may reset the link
  std::atomic<bool> has_started_ = false;
  mutable std::mutex mutex_;
  std::optional<std::string> problem_;
};

// Says what --xdp would do on `interface`. If `is_enabled`, what prevents that is a problem.
void check_xdp(const Interface& interface, bool is_enabled, HostCheck& check);

// These require CAP_SYS_ADMIN, and ignore any program but a server's.
bool has_xdp_front(const Interface& interface);
void detach_xdp_front(const Interface& interface);

}  // namespace syntick::server
