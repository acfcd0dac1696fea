// Follows the interface while the filter runs, and says when the filter does not return every frame.
#pragma once

#include <mutex>

#include "base/netlink.hpp"
#include "filter/loss_detector.hpp"
#include "filter/neighbours.hpp"
#include "filter/xdp/host_tap.hpp"
#include "filter/xdp/program.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "xdp/topology.hpp"

namespace syntick {

class LinkMonitor {
 public:
  struct Report {
    Topology topology;
    std::vector<std::string> problems;
    uint64_t overflow_count = 0;  // frames that the members dropped before the program saw them
  };

  // Prepares `program`, which must outlive the monitor, and the devices for the attachment.
  LinkMonitor(const Topology& topology, const ServiceSet& services, FilterProgram& program,
              KeyReader key_reader, uint32_t server_mtu);

  // Call once the program is attached.
  void run_loop(WorkerContext& context);
  // On another thread: keeps sampling while run_loop() waits for the kernel's RTNL lock.
  void run_lockless_loop(WorkerContext& context);

  // Thread-safe.
  void set_services(const ServiceSet& services);
  Report get_report() const;

 private:
  void update_report();
  void apply_topology(const Topology& topology);
  std::vector<std::string> find_problems(const Topology& topology);
  void sample_frame_counts(const Topology& topology, int64_t read_ms);
  void add_sample(const Topology& topology, bool is_link_known);

  Interface interface_;
  uint32_t server_mtu_;
  FilterProgram& program_;
  MacAddress mac_address_{};
  NeighbourProbing neighbour_probing_;
  KeyReader key_reader_;
  NetlinkSocket notifications_;
  std::vector<std::pair<uint32_t, uint32_t>> sampled_members_;  // each one's index and carrier changes
  bool has_link_changed_ = false;                               // at the last sample
  int64_t next_sample_ms_ = 0;

  std::mutex sampling_mutex_;  // for the following members; taken before `mutex_`
  HostTap host_tap_;
  LossDetector loss_detector_;
  uint64_t xdp_failure_count_ = 0;          // that only ethtool reports
  int64_t lockless_sample_ms_ = INT64_MAX;  // when run_lockless_loop() is to take the next sample

  mutable std::mutex mutex_;  // for the following members
  std::shared_ptr<const ServiceSet> services_;
  Report report_;  // without the loss
  std::optional<FrameLoss> loss_;
};

}  // namespace syntick
