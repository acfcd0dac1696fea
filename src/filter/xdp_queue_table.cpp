#include "filter/xdp_queue_table.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "filter/xdp_device.hpp"

namespace syntick {

void QueueTable::update_queues(const Topology& topology) {
  if (std::exchange(mac_address_, topology.interface.mac_address) != topology.interface.mac_address)
    program_.set_mac_address(mac_address_);

  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const uint32_t interface_index = entry++->first;
    if (std::ranges::count(topology.members, interface_index, &Member::index) == 0)
      remove_entry(interface_index);
  }
  for (const Member& member : topology.members) {
    if (disable_vlan_stripping(member))
      log_info("turned rxvlan off on {}, so that frames return with their VLAN tags", member.name);
    update_entry(member);
  }
}

uint64_t QueueTable::count_receive_drops() const {
  const std::lock_guard lock(mutex_);
  uint64_t count = closed_socket_drop_count_;
  for (const auto& [interface_index, entry] : entries_) {
    for (const auto& socket : entry.sockets) count += socket->get_receive_drop_count();
  }
  return count;
}

void QueueTable::remove_entry(uint32_t interface_index) {
  program_.set_member_range(interface_index, {});
  std::unique_lock lock(mutex_);
  const Entry entry = std::move(entries_.extract(interface_index).mapped());
  for (const auto& socket : entry.sockets) closed_socket_drop_count_ += socket->get_receive_drop_count();
  lock.unlock();
  assign_queues();
  erase_keys(entry.range, {});
}

void QueueTable::update_entry(const Member& member) {
  const auto existing = entries_.find(member.index);
  const Entry absent;
  const Entry& current = existing == entries_.end() ? absent : existing->second;
  if (current.range.count == member.queue_count && current.is_enabled == member.is_enabled) return;

  const XdpQueueRange old_range = current.range;
  const XdpQueueRange range = old_range.count == member.queue_count ? old_range : allocate_range(member);
  // A surplus socket stays open, because the driver may restore its queue.
  std::vector<std::unique_ptr<QueueSocket>> new_sockets;
  for (size_t index = current.sockets.size(); has_sockets_ && index < range.count; ++index)
    new_sockets.push_back(std::make_unique<QueueSocket>(member, index));

  std::unique_lock lock(mutex_);
  Entry& entry = entries_[member.index];
  std::ranges::move(new_sockets, std::back_inserter(entry.sockets));
  entry.range = range;
  entry.is_enabled = member.is_enabled;
  lock.unlock();
  for (uint32_t index = 0; has_sockets_ && index < range.count; ++index)
    program_.register_socket(range.first_index + index, entry.sockets[index]->get_descriptor());
  assign_queues();
  program_.set_member_range(member.index, range);
  erase_keys(old_range, range);
}

// The lowest range that no other member uses. A lone interface thus starts at 0, as the program assumes.
XdpQueueRange QueueTable::allocate_range(const Member& member) const {
  std::vector<bool> is_used(kUnassignedQueueIndex);
  for (const auto& [interface_index, entry] : entries_) {
    if (interface_index != member.index)
      std::fill_n(is_used.begin() + entry.range.first_index, entry.range.count, true);
  }
  const auto first = std::search_n(is_used.begin(), is_used.end(), member.queue_count, false);
  if (first == is_used.end()) {
    throw std::runtime_error(
        fmt::format("the {} queues of {} do not fit into the table of {}; restart the filter",
                    member.queue_count, member.name, kUnassignedQueueIndex));
  }
  return {static_cast<uint32_t>(first - is_used.begin()), member.queue_count};
}

void QueueTable::assign_queues() {
  for (XdpWorker& worker : workers_) worker.set_queues({});  // a socket may move to another worker
  std::vector<std::vector<XdpWorker::Queue>> assignments(workers_.size());
  for (auto& [interface_index, entry] : entries_) {
    // The transmit queues are the lowest ones. The others borrow them, and so must share their workers.
    uint32_t transmit_count = has_sockets_ ? 0 : entry.range.count;
    while (transmit_count < entry.range.count && entry.sockets[transmit_count]->probe_transmit_queue())
      ++transmit_count;
    for (uint32_t index = 0; transmit_count != 0 && index < entry.range.count; ++index) {
      XdpWorker::Queue queue{&program_.get_queue_state(entry.range.first_index + index).heartbeat};
      if (has_sockets_) {
        queue.socket = entry.sockets[index].get();
        queue.reply_socket = entry.sockets[index % transmit_count].get();
      }
      assignments[(entry.range.first_index + index % transmit_count) % workers_.size()].push_back(queue);
    }
  }
  for (size_t index = 0; index < workers_.size(); ++index)
    workers_[index].set_queues(std::move(assignments[index]));
}

void QueueTable::erase_keys(XdpQueueRange old_range, XdpQueueRange range) {
  std::vector<XdpHeartbeat*> heartbeats;
  for (uint32_t index = old_range.first_index; index < old_range.first_index + old_range.count; ++index) {
    if (index - range.first_index >= range.count)
      heartbeats.push_back(&program_.get_queue_state(index).heartbeat);
  }
  withdraw_heartbeats(heartbeats);
}

}  // namespace syntick
