// Makes the XDP program shed SYNs while the card's receive rings overflow.
#pragma once

#include <optional>
#include <vector>

#include "base/interface.hpp"
#include "filter/overload_controller.hpp"
#include "filter/xdp/program.hpp"
#include "node/worker_context.hpp"

namespace syntick {

class OverloadMonitor {
 public:
  // `program` must outlive the monitor.
  OverloadMonitor(Interface interface, const FilterProgram& program)
      : interface_(std::move(interface)), program_(program) {}

  void run_loop(WorkerContext& context);

 private:
  struct QueueCounts {
    uint64_t frames = 0;
    uint64_t syns = 0;
  };

  void take_sample();

  Interface interface_;
  const FilterProgram& program_;
  std::vector<QueueCounts> totals_{program_.get_cpu_states().size()};
  std::optional<OverloadController> controller_;  // during a flood
  std::optional<uint64_t> overflow_total_;
  int64_t sample_ns_ = 0;
};

}  // namespace syntick
