// Follows the interface while the filter runs, and says when the filter does not return every frame.
#pragma once

#include <mutex>

#include "base/netlink.hpp"
#include "filter/xdp_host_tap.hpp"
#include "filter/xdp_loss_detector.hpp"
#include "filter/xdp_queue_table.hpp"

namespace syntick {

class LinkMonitor {
 public:
  struct Report {
    Topology topology;
    std::vector<std::string> problems;
    uint64_t overflow_count = 0;  // frames that the members dropped before the program saw them
  };

  // `program`, `workers` and `queues` must outlive the monitor.
  LinkMonitor(const Topology& topology, const ServiceSet& services, const FilterProgram& program,
              const std::deque<XdpWorker>& workers, QueueTable& queues, KeyReader key_reader);

  void run_loop(WorkerContext& context);

  // Thread-safe.
  void set_services(const ServiceSet& services);
  Report get_report() const;

 private:
  void update_report();
  std::vector<std::string> find_problems(const Topology& topology);
  void sample_frame_counts(const Topology& topology, uint64_t returned_before);
  uint64_t count_returned_frames() const;

  Interface interface_;
  const FilterProgram& program_;
  const std::deque<XdpWorker>& workers_;
  QueueTable& queues_;
  KeyReader key_reader_;
  NetlinkSocket notifications_;
  HostTap host_tap_;
  LossDetector loss_detector_;
  std::vector<uint32_t> sampled_members_;
  int64_t next_sample_ms_ = 0;

  mutable std::mutex mutex_;  // for the following members
  std::shared_ptr<const ServiceSet> services_;
  Report report_;
};

}  // namespace syntick
