#include "server/syn/overload_monitor.hpp"

#include <unistd.h>

#include <fstream>
#include <sstream>
#include <system_error>

#include "base/clock.hpp"
#include "xdp/topology.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kLoadIntervalNs = 100 * kNanosecondsPerMillisecond;  // ten ticks of /proc/stat

std::map<size_t, CpuTicks> read_cpu_ticks() {
  std::map<size_t, CpuTicks> ticks;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // the total
  while (std::getline(file, line) && line.starts_with("cpu")) {
    uint64_t fields[9] = {};  // the CPU, user, nice, system, idle, iowait, irq, softirq, steal
    std::istringstream stream(line.substr(3));
    for (uint64_t& field : fields) stream >> field;
    ticks[fields[0]] = {fields[4] + fields[5], fields[8]};
  }
  return ticks;
}

}  // namespace

OverloadMonitor::OverloadMonitor(std::vector<Interface> interfaces, const Programs& programs,
                                 FloodState& floods)
    : interfaces_(std::move(interfaces)),
      programs_(programs),
      floods_(floods),
      time_ns_(get_monotonic_ns()),
      syn_counts_(read_syn_counts()) {}

std::vector<OverloadMonitor::SynCounts> OverloadMonitor::read_syn_counts() const {
  const auto load_count = [](auto& counts, auto label) {
    return std::atomic_ref(counts[static_cast<size_t>(label)]).load(std::memory_order_relaxed);
  };
  std::vector<SynCounts> syn_counts;
  for (CpuCounts& counts : programs_.get_cpu_counts()) {
    const uint64_t refused_count = load_count(counts.steering, Steering::kSynAcceptQueueFull);
    uint64_t admitted_count = refused_count + load_count(counts.steering, Steering::kLinuxHandshake);
    for (const Outcome outcome : {Outcome::kSynAnswered, Outcome::kMssTooSmall, Outcome::kBadOptions,
                                  Outcome::kBadSource, Outcome::kBadChecksum})
      admitted_count += load_count(counts.outcomes, outcome);
    syn_counts.push_back({admitted_count, load_count(counts.outcomes, Outcome::kShed) - refused_count});
  }
  return syn_counts;
}

std::optional<OverloadMonitor::HostCounts> OverloadMonitor::read_host_counts() const try {
  HostCounts counts{read_cpu_ticks(), 0};
  for (const Interface& interface : interfaces_) {
    const Link link = read_topology(interface).interface;
    // With RPS, a saturated CPU loses packets in its backlog, and Linux counts them as dropped.
    counts.lost_packets += link.overflow_count + (link.kind == "veth" ? 0 : link.dropped_count);
  }
  return counts;
} catch (const std::system_error&) {
  return std::nullopt;  // the interface is gone, as /ready says
}

void OverloadMonitor::update_limit() {
  const int64_t now_ns = get_monotonic_ns();
  if (now_ns - time_ns_ < kLoadIntervalNs) return;
  const double elapsed_s = convert_to_seconds(now_ns - std::exchange(time_ns_, now_ns));
  const auto get_rate = [&](uint64_t count, uint64_t old_count) {
    return static_cast<double>(std::max<int64_t>(static_cast<int64_t>(count - old_count), 0)) / elapsed_s;
  };
  const std::vector<SynCounts> old_syn_counts = std::exchange(syn_counts_, read_syn_counts());
  LoadSample load{.admitted_rate = 0, .shed_rate = 0, .idle_share = 1, .loss_share = 0};
  size_t busiest_cpu = 0;
  double total_rate = 0;
  for (size_t cpu = 0; cpu < syn_counts_.size(); ++cpu) {
    const double admitted_rate = get_rate(syn_counts_[cpu].admitted, old_syn_counts[cpu].admitted);
    const double shed_rate = get_rate(syn_counts_[cpu].shed, old_syn_counts[cpu].shed);
    total_rate += admitted_rate + shed_rate;
    if (admitted_rate + shed_rate <= load.admitted_rate + load.shed_rate) continue;
    load.admitted_rate = admitted_rate;
    load.shed_rate = shed_rate;
    busiest_cpu = cpu;
  }
  std::optional<HostCounts> old_counts = std::exchange(
      host_counts_, load.admitted_rate + load.shed_rate > kMinSynLimit ? read_host_counts() : std::nullopt);
  if (old_counts && host_counts_) {
    const double loss_rate = get_rate(host_counts_->lost_packets, old_counts->lost_packets);
    load.loss_share = loss_rate / (loss_rate + total_rate);
    const CpuTicks& ticks = host_counts_->ticks[busiest_cpu];
    const CpuTicks& old_ticks = old_counts->ticks[busiest_cpu];
    const auto tick_rate = static_cast<double>(sysconf(_SC_CLK_TCK));
    load.idle_share = get_rate(ticks.idle, old_ticks.idle) / tick_rate;
    load.stolen_share = get_rate(ticks.stolen, old_ticks.stolen) / tick_rate;
  }
  const double limit = limit_.update_limit(load);
  const uint64_t interval_ns = limit == 0 ? 0 : convert_to_nanoseconds(1 / limit);
  if (interval_ns == 0 && floods_.reply_interval_ns == 0) return;  // every SYN reads this cache line
  std::atomic_ref(floods_.shedding_end_ns).store(now_ns + kNanosecondsPerSecond);
  std::atomic_ref(floods_.reply_interval_ns).store(interval_ns);
}

}  // namespace syntick::server
