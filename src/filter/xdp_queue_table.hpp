// Gives each receive queue of each member its state in the XDP program, its worker and its socket.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "filter/xdp_program.hpp"
#include "filter/xdp_topology.hpp"
#include "filter/xdp_worker.hpp"

namespace syntick {

class QueueTable {
 public:
  // Without sockets, the workers only send heartbeats.
  QueueTable(FilterProgram& program, std::deque<XdpWorker>& workers, bool has_sockets)
      : program_(program), workers_(workers), has_sockets_(has_sockets) {}

  // Follows changes of the MAC address, the members and their queue counts. The workers may be running. After
  // an exception, the program returns the SYNs of the queues that are still missing.
  void update_queues(const Topology& topology);

  // SYNs that did not fit into a socket's ring. Thread-safe.
  uint64_t count_receive_drops() const;

 private:
  struct Entry {
    XdpQueueRange range{};
    bool is_enabled = false;
    std::vector<std::unique_ptr<QueueSocket>> sockets;
  };

  void remove_entry(uint32_t interface_index);
  void update_entry(const Member& member);
  XdpQueueRange allocate_range(const Member& member) const;
  void assign_queues();
  // In the states of `old_range` that are outside `range`.
  void erase_keys(XdpQueueRange old_range, XdpQueueRange range);

  FilterProgram& program_;
  std::deque<XdpWorker>& workers_;
  bool has_sockets_;
  MacAddress mac_address_{};

  mutable std::mutex mutex_;           // held to change entries_, and to read it from another thread
  std::map<uint32_t, Entry> entries_;  // by interface index
  uint64_t closed_socket_drop_count_ = 0;
};

}  // namespace syntick
