#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "filter/transport.hpp"
#include "filter/xdp_device.hpp"
#include "filter/xdp_program.hpp"
#include "filter/xdp_receive_socket.hpp"
#include "filter/xdp_worker.hpp"
#include "keyring/watcher.hpp"

namespace syntick {
namespace {

// With offload, the workers see only SYNs with rare layouts.
constexpr double kOffloadReplyShare = 15.0 / 16;

class XdpTransport final : public FilterTransport {
 public:
  void declare_options(OptionSet& options) override {
    options.add_string("interface", "NAME", "Receive and return Ethernet frames on this interface, by AF_XDP",
                       interface_.name);
    options.add_flag("offload",
                     "With --interface: answer SYNs inside the XDP program. For drivers without zero-copy",
                     is_offload_);
    options.add_validator([this] {
      if (is_offload_ && !is_selected()) throw InputError("--offload requires --interface");
    });
  }
  std::string get_selecting_flag() const override { return "--interface"; }
  bool is_selected() const override { return !interface_.name.empty(); }

  double reserve_reply_rate(double max_reply_rate) override {
    offload_reply_rate_ = is_offload_ ? max_reply_rate * kOffloadReplyShare : 0;
    return max_reply_rate - offload_reply_rate_;
  }

  void add_workers(Node& node, const NodeConfig& config, std::deque<Filter>& filters) override {
    interface_ = find_interface(interface_.name);
    check_offload_settings(interface_);
    const uint32_t queue_count = get_receive_queue_count(interface_);
    check_queue_count(queue_count, config.worker_count);
    load_program(config.services, queue_count);

    for (Filter& filter : filters) workers_.emplace_back(filter, node.get_keyring_watcher().make_reader());
    // The sockets come first: if another filter holds the queues, its program stays in place.
    for (uint32_t index = 0; index < queue_count; ++index) {
      // In zero-copy mode, XDP_TX would copy every offloaded reply.
      XdpSocket& socket = *sockets_.emplace_back(open_receive_socket(interface_, index, !is_offload_));
      program_->register_socket(index, socket.get_descriptor());
      workers_[index % workers_.size()].add_queue(socket, program_->get_queue_state(index).heartbeat);
    }
    program_->attach_program();
    for (uint32_t index = 0; index < workers_.size(); ++index) {
      workers_[index].send_heartbeats();
      node.add_worker(fmt::format("filter-{}", index),
                      [this, index](WorkerContext& context) { workers_[index].run_loop(context); });
    }
    node.add_readiness_check([this] { return find_problem(); });
    node.add_status_section("xdp", [this] { return describe_transport(); });
    add_metrics(node.get_metrics());
  }

  uint64_t count_own_packets(Outcome outcome) const override {
    uint64_t count = program_->read_counters().packets[static_cast<size_t>(outcome)];
    if (outcome == Outcome::kShed) {
      for (const auto& socket : sockets_) count += socket->get_receive_drop_count();
    }
    return count;
  }

  uint64_t count_own_completions(Validation validation) const override {
    return program_->read_counters().completions[static_cast<size_t>(validation)];
  }

 private:
  void check_queue_count(uint32_t queue_count, uint32_t worker_count) const {
    if (queue_count >= worker_count && queue_count <= kMaxXdpQueues) return;
    throw InputError(fmt::format(
        "interface '{0}' has {1} receive queues, but needs between --workers ({2}) and {3}; change --workers "
        "or run `ethtool -L {0} combined N`",
        interface_.name, queue_count, worker_count, kMaxXdpQueues));
  }

  void load_program(const ServiceSet& services, uint32_t queue_count) {
    mac_address_ = get_mac_address(interface_);
    const double reply_interval_ns =
        offload_reply_rate_ == 0 ? 0 : std::ceil(kNanosecondsPerSecond / offload_reply_rate_ * queue_count);
    program_.emplace(interface_, XdpSettings{.mac_address = mac_address_,
                                             .reply_interval_ns = static_cast<uint64_t>(reply_interval_ns),
                                             .is_offload = is_offload_,
                                             .services = services});
  }

  std::optional<std::string> find_problem() const {
    const std::string& name = interface_.name;
    try {
      if (!is_link_up(interface_)) return fmt::format("the link of {} is down", name);
      if (!program_->is_attached())
        return fmt::format("the XDP program was detached from {}; restart the filter", name);
      if (get_mac_address(interface_) != mac_address_ ||
          get_receive_queue_count(interface_) != sockets_.size())
        return fmt::format("the MAC address or queue count of {} changed; restart the filter", name);
    } catch (const std::system_error& error) {
      return error.what();
    }
    return std::nullopt;
  }

  nlohmann::json describe_transport() const {
    return {{"interface", interface_.name},
            {"queue_count", sockets_.size()},
            {"zero_copy", sockets_.front()->get_options().is_zero_copy},
            {"offload", is_offload_}};
  }

  void add_metrics(MetricRegistry& metrics) const {
    metrics.add_counter("bypassed_syns", "SYNs forwarded to the servers because a worker was stalled.",
                        [this] { return program_->read_counters().bypassed_syns; });
    metrics.add_counter("offloaded_syns", "SYNs answered inside the XDP program.",
                        [this] { return count_own_packets(Outcome::kSynAnswered); });
    metrics.add_counter("transmit_drops", "Replies dropped because an AF_XDP transmit ring was full.",
                        [this] {
                          uint64_t sum = 0;
                          for (const XdpWorker& worker : workers_) sum += worker.get_transmit_drop_count();
                          return sum;
                        });
  }

  Interface interface_;
  // Offload answers several times as many SYNs per core as AF_XDP in copy mode, because no frame is copied
  // and no system call is made. It is off because the XDP program cannot see its own queue: past capacity the
  // driver drops sessions and BFD along with SYNs, unless --max-reply-rate sheds first. Turn it on, with that
  // limit, if /status shows "zero_copy": false. See journal/xdp-offload.md.
  bool is_offload_ = false;
  double offload_reply_rate_ = 0;
  MacAddress mac_address_{};
  std::optional<FilterProgram> program_;
  std::vector<std::unique_ptr<XdpSocket>> sockets_;
  std::deque<XdpWorker> workers_;
};

}  // namespace

std::unique_ptr<FilterTransport> make_xdp_transport() { return std::make_unique<XdpTransport>(); }

}  // namespace syntick
