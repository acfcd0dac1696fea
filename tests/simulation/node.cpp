#include "simulation/node.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "keyring/file.hpp"
#include "support/allocation_count.hpp"

namespace syntick::simulation {
namespace {

constexpr uint32_t kMaxFloodSynsPerBatch = 23;
// Fixed, because the default depends on the CPU.
constexpr uint32_t kSearchHashRate = 4'000'000;

bool is_within_skew(int64_t offset_ms) { return 0 <= offset_ms && offset_ms <= kMaxClockSkewMs; }

}  // namespace

Node::Node(Context& context, Role role, uint32_t index, Keyring keyring, std::span<const Packet> flood)
    : context_(context),
      role_(role),
      name_(fmt::format("{} {}", role == Role::kFilter ? "filter" : "server", index)),
      flood_(flood),
      source_(std::move(keyring)) {}

void Node::start_process() {
  start_time_ms_ = context_.get_time_ms();
  if (role_ == Role::kFilter) {
    filter_ = std::make_unique<Filter>(context_.services,
                                       make_filter_state({.standby_rate = context_.options.standby_rate}));
    return set_probe_log(std::make_unique<ProbeLog>());
  }
  const lab::ServerConfig config{
      .services = context_.services,
      .admission = {.deferral_handler = {.hash_key = {context_.random.draw_bits(), 0},
                                         .max_search_hash_rate = kSearchHashRate}},
      .replay_capacity = 1 << 14};
  server_ = std::make_unique<lab::SimulatedServer>(config, static_cast<PacketSink&>(*this), start_time_ms_);
  set_probe_log(std::make_unique<ProbeLog>());
}

void Node::set_probe_log(std::unique_ptr<ProbeLog> log) {
  probe_log_ = std::move(log);
  filter_ ? filter_->set_probe_log(probe_log_.get()) : server_->set_probe_log(probe_log_.get());
  probe_reporter_.reset();
  if (probe_log_) probe_reporter_.emplace(*probe_log_, std::to_string(start_time_ms_));
}

void Node::update_probe_log() {
  if (probe_reporter_ && get_generation() != 0)
    probe_reporter_->update_log(status_keys_, get_keyring_report());
}

std::optional<ProbeReport> Node::read_probe_report(std::optional<uint64_t> first_index) const {
  return probe_reporter_ ? std::optional(probe_reporter_->read_report(first_index)) : std::nullopt;
}

void Node::kill_process() {
  filter_.reset();
  server_.reset();
  if (get_generation() != 0) {
    record_.generation = get_generation();
    record_.keys = get_keyring_report().keys;
    std::erase_if(record_.keys, [](const KeyReport& key) { return !key.is_expired; });
  }
  keyring_ = {};
  keyring_.restore_record(record_, name_);
  client_counts = {};
  service_connection_counts.clear();
}

void Node::publish_keyring(const Keyring& keyring) {
  if (keyring.generation > source_.generation) source_ = parse_keyring(format_keyring(keyring), name_);
}

void Node::read_source() {
  const int64_t now_ms = context_.get_time_ms();
  if (!has_daemon()) return;
  if (now_ms < faults.source_outage_end_ms) return keyring_.record_read_error("the source is unreachable");
  const std::optional<Keyring>& held = keyring_.get_keyring();
  if (!held) ready_time_ms_ = now_ms;
  if (!held || held->get_active_key().secret != source_.get_active_key().secret) activation_time_ms_ = now_ms;
  if (std::exchange(last_generation_, source_.generation) != source_.generation) {
    max_unix_time_ms_ = 0;
  }
  if (has_unread_keyring()) {
    status_keys_ = derive_status_keys(source_);
  }
  if (!keyring_.accept_keyring(source_, read_clock())) {
    context_.record_violation(Promise::kP1, fmt::format("{} refused the published keyring: {}", name_,
                                                        get_keyring_report().read_error));
  }
  follow_activation();
  update_probe_log();
}

// While the previous key issues, the activation is due at the end of its slot.
void Node::follow_activation() {
  const int64_t now_ms = context_.get_time_ms();
  activation_time_ms_ = std::min(activation_time_ms_, now_ms);
  const LiveKeys& keys = keyring_.get_live_keys(read_clock());
  if (keys.count == 0) return;
  const BaseKey& issuer = keyring_.get_keyring()->keys[keys.keys[0].base_key_index];
  if (issuer.role != KeyRole::kPrevious) return;
  activation_time_ms_ =
      now_ms + (keys.keys[0].slot + 1) * issuer.parameters.get_slot_length_ms() - read_clock().unix_time_ms;
}

void Node::run_timers() {
  if (server_) server_->run_timers(keyring_.get_live_keys(read_clock()), context_.get_time_ms());
}

void Node::set_clock_offset(int64_t offset_ms) {
  clock_step_time_ms_ = context_.get_time_ms();
  // A clock that was far ahead has irreversibly expired the previous key, whose cookies may still arrive.
  if (!is_within_skew(clock_offset_ms_)) clock_recovery_time_ms_ = clock_step_time_ms_ + kValidityMs;
  if (has_daemon()) follow_activation();
  max_unix_time_ms_ = get_max_unix_time_ms();
  clock_offset_ms_ = offset_ms;
  if (has_daemon()) follow_activation();
  update_probe_log();
}

ClockReading Node::read_clock() const {
  const int64_t now_ms = context_.get_time_ms();
  return {.unix_time_ms = context_.start_unix_time_ms + now_ms + clock_offset_ms_, .monotonic_ms = now_ms};
}

bool Node::has_correct_clock() const { return is_within_skew(clock_offset_ms_); }

bool Node::is_ready() const {
  return has_daemon() && has_listener() && get_generation() != 0 &&
         context_.get_time_ms() >= faults.unready_end_ms;
}

bool Node::is_healthy_since(int64_t time_ms) const {
  return get_generation() != 0 && is_within_skew(clock_offset_ms_) &&
         std::max(ready_time_ms_, clock_recovery_time_ms_) <= time_ms;
}

Node::Response Node::receive_packet(const Packet& packet) {
  if (!is_running()) return {};
  const Segment segment = packet.parse();
  const bool is_alone = !context_.options.mixes_flood_syns || is_operator_address(segment.flow.source);
  const uint32_t batch_size = is_alone ? 1 : 1 + context_.random.draw_below(kMaxFloodSynsPerBatch + 1);
  const size_t first_flood_index =
      context_.random.draw_below(static_cast<uint32_t>(flood_.size()) - batch_size);
  std::vector<PacketView> batch(batch_size);
  std::ranges::transform(flood_.subspan(first_flood_index, batch_size), batch.begin(), &Packet::get_view);
  const uint32_t index = context_.random.draw_below(batch_size);
  batch[index] = packet.get_view();
  const LiveKeys& keys = keyring_.get_live_keys(read_clock());

  const auto measure_state = [&] {
    return std::tuple(test::get_allocation_count(), get_connection_count(), sent_packet_count_);
  };
  const auto previous_state = measure_state();
  const BatchResult& result = process_batch(batch, keys);
  if (segment.is_syn() && context_.options.defect == Defect::kSynTable) syn_table_.push_back(segment.flow);
  if (segment.is_syn() && measure_state() != previous_state) {
    context_.record_violation(
        Promise::kP6, name_ + " allocated memory, opened a connection or sent an extra packet for a SYN");
  }

  const Verdict verdict = get_verdict(result.outcomes[index]);
  if (verdict != Verdict::kReply) return {verdict};
  return {verdict, Packet(result.get_reply(index))};
}

std::optional<bool> Node::test_completion(const Segment& completion) {
  if (get_generation() == 0) return std::nullopt;
  const auto get_skipped_count = [&] {
    return filter_ ? filter_->get_counters().completions[static_cast<size_t>(Validation::kSkipped)].get() : 0;
  };
  const uint64_t skipped_count = get_skipped_count();
  const uint64_t acceptance_count = get_acceptance_count();
  receive_packet(Packet(completion));
  if (get_skipped_count() != skipped_count) return std::nullopt;
  if (get_acceptance_count() == acceptance_count) return false;
  receive_packet(Packet(Segment{.flow = completion.flow, .sequence = completion.sequence, .flags = kRst}));
  return true;
}

void Node::send_packet(const Endpoint& /*peer*/, PacketView packet) {
  ++sent_packet_count_;
  send_to_client(Packet(packet));
}

const BatchResult& Node::process_batch(std::span<const PacketView> batch, const LiveKeys& keys) {
  const int64_t now_ms = context_.get_time_ms();
  const QueueState overflowing_queue{
      .delay_ns = 50 * kNanosecondsPerMillisecond, .overflow_count = 1, .is_drained = false};
  const QueueState queue = now_ms < faults.overload_end_ms ? overflowing_queue : QueueState{};
  if (filter_) {
    filter_->update_load(now_ms * kNanosecondsPerMillisecond, queue);
    return filter_->process_batch(batch, keys);
  }
  server_->update_load(now_ms * kNanosecondsPerMillisecond, queue);
  return server_->process_batch(batch, {}, keys, now_ms);
}

uint64_t Node::get_connection_count() const {
  return server_ ? server_->get_counters().connections_open.get() : 0;
}

uint64_t Node::get_acceptance_count() const {
  return server_ ? server_->get_admission_counters().connections_accepted.get()
                 : filter_->get_counters().completions[static_cast<size_t>(Validation::kValid)].get();
}

}  // namespace syntick::simulation
