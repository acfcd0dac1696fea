#include "gateway/gateway.hpp"

#include <bpf/bpf.h>

#include "base/system_call.hpp"
#include "frames/interface_guard.hpp"

namespace syntick {
std::span<const uint8_t> get_gateway_bpf_object();
}

namespace syntick::lab {

Gateway::Gateway(const GatewayConfig& config)
    : options_(config.forwarding),
      sockets_(UdpSocket::bind_shared(config.listen, config.worker_count)),
      routers_(config.client_hosts),
      object_(get_gateway_bpf_object()) {
  enter_network_namespace(config.namespace_path);
  const Interface interface = find_lab_interface(options_.interface_name);
  object_.load();
  for (uint32_t index = 0; index < config.worker_count; ++index) {
    const int descriptor =
        workers_.emplace_back(options_, sockets_[index], routers_, index).get_frame_descriptor();
    check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor("sockets"), &index, &descriptor, BPF_ANY),
                     "register the gateway's AF_XDP socket");
  }
  const int program = object_.get_program_descriptor("redirect_frame");
  link_ = FileDescriptor(
      check_bpf_result(bpf_link_create(program, static_cast<int>(interface.index), BPF_XDP, nullptr),
                       fmt::format("attach the gateway to {}", interface.name)));
  for (GatewayWorker& worker : workers_) {
    threads_.emplace_back([&worker](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) worker.run_round();
    });
  }
}

std::map<std::string, uint64_t> Gateway::read_counters() const {
  std::map<std::string, uint64_t> totals;
  for (const GatewayWorker& worker : workers_) {
    const GatewayCounters& counters = worker.get_counters();
    totals["to_node"] += counters.to_node.get();
    totals["syns_to_node"] += counters.syns_to_node.get();
    totals["segments_to_node"] += counters.segments_to_node.get();
    totals["from_node"] += counters.from_node.get();
    totals["syn_acks_from_node"] += counters.syn_acks_from_node.get();
    totals["queue_delay_us"] += counters.queue_delay_us.get();
    totals["overdue"] += counters.overdue.get();
    totals["unroutable"] += counters.unroutable.get();
    totals["frame_drops"] += worker.read_frame_drop_count();
  }
  for (const UdpSocket& socket : sockets_) totals["socket_drops"] += socket.read_drop_count();
  return totals;
}

}  // namespace syntick::lab
