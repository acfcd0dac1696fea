// Packets between the connections and the tunnel: the emulated path, and the discarding of forged traffic.
#include "base/clock.hpp"
#include "clients/client_host.hpp"
#include "model/replies.hpp"
#include "packet/parse.hpp"
#include "responder/responder.hpp"

namespace syntick::lab {
namespace {

constexpr int64_t kReorderDelayNs = 10 * kNanosecondsPerMillisecond;
// One forged SYN-ACK is verified in this many batches.
constexpr uint32_t kBatchesPerCheck = 4;

}  // namespace

void ClientHost::receive_packets(std::span<const PacketView> packets) {
  std::array<PacketView, kMaxBatchSize> candidates;
  size_t candidate_count = 0;
  uint32_t discarded_syn_ack_count = 0;
  const bool has_bots = !bot_address_bits_.empty();
  for (const PacketView packet : packets) {
    const uint32_t word = load_last_destination_word(packet);
    if (population_.may_contain_address(word) || (has_bots && bot_address_bits_[get_bot_address_bit(word)]))
        [[unlikely]] {
      candidates[candidate_count++] = packet;
    } else {
      discarded_syn_ack_count += static_cast<uint32_t>(is_syn_ack_reply(packet));
    }
  }
  counters_.packets_received.add(packets.size());
  counters_.forged_syn_acks.add(discarded_syn_ack_count);
  if (!packets.empty() && batches_until_check_-- == 0) {
    batches_until_check_ = kBatchesPerCheck - 1;
    check_forged_syn_ack(packets[random_.draw_below(static_cast<uint32_t>(packets.size()))]);
  }

  parsed_packets_.clear();
  for (const PacketView packet : std::span(candidates).first(candidate_count)) parse_packet(packet);
  handle_with_prefetch(
      parsed_packets_, [](const ParsedPacket& parsed) -> const Flow& { return parsed.segment.flow; },
      [this](const ParsedPacket& parsed) { receive_candidate(parsed.packet, parsed.segment); });
}

void ClientHost::deliver_packets(std::span<const DelayedPacket> packets) {
  parsed_packets_.clear();
  for (const auto [route, packet] : packets) {
    if (route == Route::kToClient) parse_packet(packet);
  }
  handle_with_prefetch(
      parsed_packets_, [](const ParsedPacket& parsed) -> const Flow& { return parsed.segment.flow; },
      [this](const ParsedPacket& parsed) { deliver_segment(parsed.packet, parsed.segment); });
}

// Appends `packet` to `parsed_packets_` if it is a TCP segment.
void ClientHost::parse_packet(PacketView packet) {
  ParsedPacket& parsed = parsed_packets_.emplace_back();
  parsed.packet = packet;
  if (parse_segment(packet, parsed.segment) == ParseStatus::kOk) return;
  parsed_packets_.pop_back();
  counters_.invalid_packets.add();
}

void ClientHost::receive_candidate(PacketView packet, const Segment& segment) {
  const uint32_t index = table_.find(segment.flow);
  const bool is_forged = is_syn_ack(segment.flags) &&
                         (index == kNoIndex || segment.acknowledgement != table_[index].initial_sequence + 1);
  if (is_forged) counters_.forged_syn_acks.add();
  if (index == kNoIndex) return;
  if (!is_forged) return delay_packet(table_[index], Route::kToClient, packet);
  // It bypasses the path, where its loss would exempt the connection's latency samples. At most it draws a
  // reset or a challenge ACK.
  if (unsolicited_reply_tokens_ != 0) deliver_segment(packet, segment);
}

void ClientHost::check_forged_syn_ack(PacketView packet) {
  if (!is_syn_ack_reply(packet)) return;
  Segment segment;
  const bool is_parsed = parse_segment(packet, segment) == ParseStatus::kOk;
  if (is_parsed && table_.find(segment.flow) != kNoIndex) return;
  counters_.forged_syn_acks_checked.add();
  const Endpoint source{segment.flow.source, segment.flow.source_port};
  if (!is_parsed || !has_valid_checksums(packet.data, segment) || !segment.options.has_mss ||
      std::ranges::count(plan_.service_endpoints, source) == 0) {
    counters_.invalid_packets.add();
  }
}

void ClientHost::deliver_segment(PacketView packet, const Segment& segment) {
  if (!has_valid_checksums(packet.data, segment)) return counters_.invalid_packets.add();
  const uint32_t index = table_.find(segment.flow);
  if (index == kNoIndex) return;
  Connection& connection = table_[index];
  if (connection.state == State::kSynSent) return receive_in_syn_sent(index, segment);
  if (connection.state == State::kHoldingCompletion || connection.state == State::kAbandoned) return;

  const uint32_t unacknowledged_size = connection.tcp.get_send_queue_size();
  TcpAdapter adapter(*this, index);
  const TcpEvents events =
      connection.tcp.receive_segment(adapter, segment, packet.data + segment.payload_offset);
  const bool is_acknowledged =
      !events.was_reset && connection.tcp.get_send_queue_size() < unacknowledged_size;
  if (is_acknowledged && std::isnan(connection.record.acknowledged_s))
    connection.record.acknowledged_s = now_s_;
  update_connection(index, events);
}

void ClientHost::send_segment(Connection& connection, const Segment& segment, const uint8_t* payload,
                              std::optional<SequenceRange> sack_block) {
  EncodedOptions options = encode_options(segment.options);
  if (sack_block) options.append_sack_block(sack_block->begin, sack_block->end);
  const PacketView packet{packet_buffer_.data(),
                          write_segment(segment, options, payload, packet_buffer_.data())};
  const bool is_first_data = segment.payload_size != 0 && segment.sequence == connection.initial_sequence + 1;
  if (connection.purpose == Purpose::kReplaySource && is_first_data)
    sink_.write_completion(connection.record.index, packet);
  ++connection.record.sent_segment_count;
  delay_packet(connection, connection.route, packet);
}

void ClientHost::delay_packet(Connection& connection, Route route, PacketView packet) {
  int64_t due_ns = now_ns_ + convert_to_nanoseconds(connection.record.rtt_s / 2);
  const PathImpairments& impairments = plan_.clients.impairments;
  if (!std::isnan(start_s_)) {
    const bool has_loss =
        connection.purpose != Purpose::kProbe && connection.purpose != Purpose::kReplaySource;
    if (has_loss && random_.draw_bernoulli(impairments.loss)) {
      connection.last_impairment_s = now_s_;
      return;
    }
    if (random_.draw_bernoulli(impairments.reorder)) {
      connection.last_impairment_s = now_s_;
      due_ns += kReorderDelayNs;
    }
    if (random_.draw_bernoulli(impairments.duplicate)) delay_queue_.push_packet(due_ns, route, packet);
  }
  delay_queue_.push_packet(due_ns, route, packet);
}

bool ClientHost::take_unsolicited_reply_token() {
  if (unsolicited_reply_tokens_ == 0) return false;
  --unsolicited_reply_tokens_;
  return true;
}

ClientHost::TcpAdapter::TcpAdapter(ClientHost& host, uint32_t index)
    : TcpHost(host.tcp_config_, host.table_.get_flow(index), host.now_ms_),
      host_(host),
      connection_(host.table_[index]) {}

void ClientHost::TcpAdapter::send_segment(const Segment& segment, const uint8_t* payload) {
  if (!drops_segments) host_.send_segment(connection_, segment, payload);
}

// Once SACK is negotiated, Linux ignores duplicate ACKs without a block and waits for its timeout.
void ClientHost::TcpAdapter::send_selective_ack(const Segment& segment, SequenceRange received_range) {
  if (!connection_.has_sack) return send_segment(segment, nullptr);
  host_.send_segment(connection_, segment, nullptr, received_range);
}

bool ClientHost::TcpAdapter::allow_challenge_ack() {
  return connection_.purpose == Purpose::kBot || host_.take_unsolicited_reply_token();
}

}  // namespace syntick::lab
