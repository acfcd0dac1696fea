#include "server/backend.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/utsname.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <deque>
#include <mutex>

#include "admission/random_key.hpp"
#include "base/log.hpp"
#include "keyring/watcher.hpp"
#include "node/node.hpp"
#include "server/admission_metrics.hpp"
#include "server/admission_worker.hpp"
#include "server/host_checks.hpp"
#include "server/syn_worker.hpp"
#include "server/tc_filter.hpp"

namespace syntick::kernel {
namespace {

constexpr int64_t kHostCheckIntervalNs = 500 * kNanosecondsPerMillisecond;

class Backend {
 public:
  Backend(Node& node, const BackendConfig& config, const Interface& interface);

 private:
  void add_metrics(MetricRegistry& metrics);
  uint64_t get_outcome_count(Outcome outcome) const;
  void supervise_attachment(WorkerContext& context);
  Problems check_host(const LiveKeys& keys) const;
  void update_readiness(const Problems& problems);

  Interface interface_;
  Settings settings_;
  Injector injector_;  // first, because it excludes other processes from the queues
  Programs programs_;
  Responder responder_;
  KeyReader key_reader_;
  std::deque<AdmissionWorker> admission_workers_;
  std::deque<SynWorker> syn_workers_;
  std::mutex problem_mutex_;
  std::optional<std::string> problem_ = "the BPF programs are attached once the keyring has been read";
};

Backend::Backend(Node& node, const BackendConfig& config, const Interface& interface)
    : interface_(interface),
      settings_{config.node.services, interface.index, config.node.worker_count},
      injector_(interface),
      programs_(settings_),
      responder_(config.node.services),
      key_reader_(node.get_keyring_watcher().make_reader()) {
  injector_.attach_program(programs_.get_injection_program());
  node.add_worker("attachment", [this](WorkerContext& context) { supervise_attachment(context); });
  for (uint32_t index = 0; index < kAdmissionWorkerCount; ++index) {
    AdmissionWorker& worker = admission_workers_.emplace_back(programs_, index, injector_, settings_,
                                                              config.admission, responder_, key_reader_);
    node.add_worker(fmt::format("admission-{}", index),
                    [&worker](WorkerContext& context) { worker.run(context); });
  }
  for (uint32_t index = 0; index < settings_.syn_worker_count; ++index) {
    SynWorker& worker = syn_workers_.emplace_back(programs_, index, interface.index, responder_, key_reader_);
    node.add_worker(fmt::format("syn-{}", index), [&worker](WorkerContext& context) { worker.run(context); });
  }
  node.add_readiness_check([this] {
    const std::scoped_lock lock(problem_mutex_);
    return problem_;
  });
  node.add_status_section("kernel", [this] {
    const uint64_t deadline_ns = std::atomic_ref(programs_.get_state().drain_deadline_ns).load();
    return nlohmann::json{{"interface", interface_.name},
                          {"draining", get_monotonic_ns() < static_cast<int64_t>(deadline_ns)}};
  });
  add_metrics(node.get_metrics());
}

void Backend::add_metrics(MetricRegistry& metrics) {
  std::vector<const AdmissionCounters*> admission_counters;
  admission_counters.reserve(admission_workers_.size());
  for (const AdmissionWorker& worker : admission_workers_)
    admission_counters.push_back(&worker.get_counters());
  add_admission_metrics(metrics, admission_counters);
  metrics.add_labeled_counter(
      "packets", "Packets that were steered to the process, by outcome.", "outcome", kOutcomeNames,
      [this](size_t index) { return get_outcome_count(static_cast<Outcome>(index)); });
  metrics.add_labeled_counter(
      "steering", "Decisions of the BPF program on the services' packets.", "decision", kSteeringNames,
      [this](size_t index) { return programs_.get_count(static_cast<Steering>(index)); });
  metrics.add_counter("send_failures", "SYN-ACKs and segments that a network device refused.", [this] {
    uint64_t count = 0;
    for (const AdmissionWorker& worker : admission_workers_) count += worker.get_injection_failure_count();
    for (const SynWorker& worker : syn_workers_) count += worker.get_send_failure_count();
    return count;
  });
}

uint64_t Backend::get_outcome_count(Outcome outcome) const {
  if (outcome == Outcome::kShed) {
    return programs_.get_count(Steering::kSynQueueFull) + programs_.get_count(Steering::kSynAcceptQueueFull);
  }
  uint64_t count = 0;
  for (const AdmissionWorker& worker : admission_workers_) count += worker.get_outcome_count(outcome);
  for (const SynWorker& worker : syn_workers_) count += worker.get_outcome_count(outcome);
  return count;
}

// Until the node has keys the interface keeps what it has: stock Linux, or the previous programs.
void Backend::supervise_attachment(WorkerContext& context) {
  bool is_attached = false;
  while (context.continue_running()) {
    if (std::atomic_ref(programs_.get_state().is_detached).load() != 0) {
      log_info("detached from interface {}", interface_.name);
      return;
    }
    const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
    if (!is_attached && keys.count > 0) {
      require_no_problems(check_mtu(interface_, keys));
      programs_.attach_steering();
      is_attached = true;
      log_info("attached to interface {}", interface_.name);
    }
    if (is_attached) update_readiness(check_host(keys));
    context.wait_for_input(std::span<const int>(), is_attached ? kHostCheckIntervalNs : kKeyPollIntervalNs);
  }
}

Problems Backend::check_host(const LiveKeys& keys) const {
  if (!has_tc_filter(interface_.index)) {
    return {fmt::format("the tc filter was removed from interface {}; restart the process", interface_.name)};
  }
  try {
    Problems problems = check_tcp_settings(settings_.services);
    append_problems(problems, check_listeners_exist(settings_.services));
    append_problems(problems, check_mtu(interface_, keys));
    return problems;
  } catch (const std::system_error& error) {  // a failed check must not stop a working server
    return {error.what()};
  }
}

void Backend::update_readiness(const Problems& problems) {
  const std::scoped_lock lock(problem_mutex_);
  problem_ = problems.empty() ? std::nullopt : std::optional(fmt::to_string(fmt::join(problems, "; ")));
}

}  // namespace

uint32_t get_default_syn_worker_count() {
  constexpr int kMaxCount = 4;
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0) return kMaxCount;  // more CPUs than cpu_set_t holds
  return std::clamp(CPU_COUNT(&cpus) / 2, 1, kMaxCount);
}

void run_backend(BackendConfig config) {
  const Interface interface = find_interface(config.interface_name);
  utsname system{};
  uname(&system);
  Problems problems = check_kernel_release(system.release);
  append_problems(problems, check_capabilities());
  append_problems(problems, check_tcp_settings(config.node.services));
  require_no_problems(problems);

  config.admission.hash_key = generate_random_key();
  config.admission.worker_count = kAdmissionWorkerCount;
  Node node("server", config.node);
  Backend backend(node, config, interface);
  node.run();
}

}  // namespace syntick::kernel
