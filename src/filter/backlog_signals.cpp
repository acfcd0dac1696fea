#include "filter/backlog_signals.hpp"

#include <sys/eventfd.h>

#include "base/system_call.hpp"

namespace syntick {

BacklogSignals::BacklogSignals(std::span<const UdpSocket> sockets)
    : sockets_(sockets),
      is_backlogged_(sockets.size()),
      backlog_count_(check_system_call(eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK | EFD_CLOEXEC),
                                       "cannot create an eventfd")) {}

void BacklogSignals::set_backlogged(uint32_t worker_index, bool is_backlogged) {
  if (is_backlogged_[worker_index].load(std::memory_order_relaxed) == is_backlogged) return;
  is_backlogged_[worker_index] = is_backlogged;
  eventfd_t count = 1;
  if (is_backlogged) {
    eventfd_write(backlog_count_.get(), count);
  } else {
    eventfd_read(backlog_count_.get(), &count);
  }
}

const UdpSocket* BacklogSignals::find_backlogged_socket(uint32_t worker_index) const {
  for (size_t distance = 1; distance < sockets_.size(); ++distance) {
    const size_t index = (worker_index + distance) % sockets_.size();
    if (is_backlogged_[index]) return &sockets_[index];
  }
  return nullptr;
}

}  // namespace syntick
