#include "simulation/fleet.hpp"

#include <algorithm>

namespace syntick::simulation {
namespace {

constexpr size_t kFloodSynCount = 4096;
constexpr int64_t kSourceReadIntervalMs = 1000;
constexpr int64_t kTimerIntervalMs = 20;
constexpr int64_t kBaseDelayMs = 5;
constexpr int64_t kMaxDuplicateDelayMs = 10'000;

}  // namespace

Fleet::Fleet(Context& context)
    : master{.fleet_id = "simulation", .keys = {context.draw_key()}},
      context_(context),
      loss_probability_(0.02 * context.random.draw_fraction()),
      duplication_probability_(0.05 * context.random.draw_fraction()),
      max_jitter_ms_(context.draw_between(1, 80)) {
  while (flood_.size() < kFloodSynCount) flood_.emplace_back(context.draw_syn());
  const int64_t max_offset_ms = context.draw_with_bounds(0, kMaxClockSkewMs);
  for (uint32_t index = 0; index < context.options.filter_count; ++index) {
    add_node(Role::kFilter, index, max_offset_ms);
  }
  for (uint32_t index = 0; index < context.options.server_count; ++index) {
    add_node(Role::kServer, index, max_offset_ms);
  }
  context.schedule_periodically(kTimerIntervalMs,
                                [this] { std::ranges::for_each(nodes, &Node::run_timers); });
}

void Fleet::add_node(Role role, uint32_t index, int64_t max_clock_offset_ms) {
  Node& node = nodes.emplace_back(context_, role, index, master, flood_);
  node.send_to_client = [this](const Packet& packet) { transmit_packet(packet, &Fleet::deliver_to_client); };
  node.set_clock_offset(context_.draw_with_bounds(0, max_clock_offset_ms));
  node.start_process();
  node.read_source();
  context_.schedule_after(context_.draw_between(0, kSourceReadIntervalMs),
                          [this, &node] { schedule_source_reads(node); });
}

void Fleet::schedule_source_reads(Node& node) {
  context_.schedule_periodically(kSourceReadIntervalMs, [this, &node] {
    if (node.has_unread_keyring()) before_keyring_change(node);
    node.read_source();
  });
}

void Fleet::send_to_service(const Packet& packet) { transmit_packet(packet, &Fleet::route_packet); }

void Fleet::insert_filter(Node& filter) {
  if (!is_inserted(filter)) inserted_filters_.push_back(&filter);
}

void Fleet::remove_filter(Node& filter) { std::erase(inserted_filters_, &filter); }

bool Fleet::is_inserted(const Node& filter) const {
  return std::ranges::count(inserted_filters_, &filter) != 0;
}

Node& Fleet::get_server(const Flow& flow) {
  const Options& options = context_.options;
  const size_t shift = options.defect == Defect::kUnstableRouting ? inserted_filters_.size() : 0;
  return nodes[options.filter_count + (compute_flow_hash(flow) + shift) % options.server_count];
}

Node& Fleet::draw_server() {
  return nodes[context_.options.filter_count + context_.random.draw_below(context_.options.server_count)];
}

void Fleet::transmit_packet(const Packet& packet, Receiver receiver) {
  const auto schedule_copy = [&](int64_t max_extra_delay_ms) {
    context_.schedule_after(kBaseDelayMs + context_.draw_between(0, max_extra_delay_ms),
                            [this, packet, receiver] { (this->*receiver)(packet); });
  };
  const PacketView view = packet.get_view();
  uint64_t& digest = context_.report.packet_digest;
  digest = lab::derive_seed(digest + sum_bytes(view.data, view.size / 2), context_.get_time_ms());
  if (context_.random.draw_bernoulli(loss_probability_)) return;
  schedule_copy(max_jitter_ms_);
  if (!context_.random.draw_bernoulli(duplication_probability_)) return;
  schedule_copy(context_.random.draw_bernoulli(0.5) ? max_jitter_ms_ : kMaxDuplicateDelayMs);
}

void Fleet::route_packet(const Packet& packet) {
  if (inserted_filters_.empty()) return deliver_to_server(packet);
  const uint64_t hash = compute_flow_hash(packet.parse().flow) >> 32;
  Node& filter = *inserted_filters_[hash % inserted_filters_.size()];
  const int64_t delay_ms = std::max<int64_t>(filter.faults.pause_end_ms - context_.get_time_ms(), 1);
  context_.schedule_after(delay_ms, [this, &filter, packet] { deliver_to_filter(filter, packet); });
}

void Fleet::deliver_to_filter(Node& filter, const Packet& packet) {
  const Node::Response response = filter.receive_packet(packet);
  if (response.verdict == Verdict::kPass) deliver_to_server(packet);
  if (!response.syn_ack) return;
  context_.count_event("client SYNs answered by a filter");
  if (context_.options.defect != Defect::kRewrittenCookies) return filter.send_to_client(*response.syn_ack);
  Segment syn_ack = response.syn_ack->parse();
  ++syn_ack.sequence;
  filter.send_to_client(Packet(syn_ack));
}

void Fleet::deliver_to_server(const Packet& packet) {
  Node& server = get_server(packet.parse().flow);
  const Node::Response response = server.receive_packet(packet);
  if (!response.syn_ack) return;
  context_.count_event("client SYNs answered by a server");
  server.send_to_client(*response.syn_ack);
}

void Fleet::deliver_to_client(const Packet& packet) {
  if (test::kServices.contains_address(packet.parse().flow.destination)) {
    context_.record_violation(Promise::kP6, "a node sent a packet to the service address");
  }
  on_client_packet(packet);
}

}  // namespace syntick::simulation
