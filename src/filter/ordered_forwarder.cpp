#include "filter/ordered_forwarder.hpp"

namespace syntick {

bool OrderedForwarder::receive_datagrams(const UdpSocket& socket, ForwardingOrder& order) {
  const std::scoped_lock lock(order.receive_mutex);
  if (!port_.get_reader().receive_datagrams(socket)) return false;
  order_ = &order;
  ticket_ = order.next_ticket++;
  return true;
}

void OrderedForwarder::write_passed_packets(const TunnelBatch& batch, const BatchResult& result) {
  const bool is_deferring =
      order_->current_ticket != ticket_ && deferred_count_ + result.other_count <= kMaxDeferredCount;
  if (!is_deferring) write_deferred_packets();
  const uint32_t destination = port_.find_destination(batch.peer);
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    if (get_verdict(result.outcomes[index]) != Verdict::kPass) continue;
    if (is_deferring) {
      deferred_packets_[deferred_count_++] = {batch.peer, batch.packets[index]};
    } else {
      forward_packet(destination, batch.packets[index]);
    }
  }
}

void OrderedForwarder::flush_packets() {
  if (order_->current_ticket != ticket_) port_.flush_packets();  // only replies are queued
  write_deferred_packets();
  port_.flush_packets();
  ++order_->current_ticket;
  order_->current_ticket.notify_all();
}

inline void OrderedForwarder::forward_packet(uint32_t destination, PacketView packet) {
  port_.get_writer().forward_packet(destination, packet);
  // A truncated packet for another address passes too, and must not swallow the next one.
  if (!is_whole_packet(packet)) port_.get_writer().end_datagram(destination);
}

void OrderedForwarder::write_deferred_packets() {
  for (uint32_t ticket = order_->current_ticket; ticket != ticket_; ticket = order_->current_ticket)
    order_->current_ticket.wait(ticket);
  for (const auto& [peer, packet] : std::span(deferred_packets_).first(std::exchange(deferred_count_, 0)))
    forward_packet(port_.find_destination(peer), packet);
}

}  // namespace syntick
