// An eventfd, with which one thread wakes another. Not a condition variable, whose timed waits libfaketime
// distorts.
#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {

class Event {
 public:
  void set_event() const { eventfd_write(descriptor_.get(), 1); }

  int get_descriptor() const { return descriptor_.get(); }

  // Clears the event. False after a timeout; a negative `timeout_ms` is none.
  bool wait_for_event(int timeout_ms) const {
    pollfd request{.fd = descriptor_.get(), .events = POLLIN, .revents = 0};
    eventfd_t count = 0;
    return poll(&request, 1, timeout_ms) > 0 && eventfd_read(descriptor_.get(), &count) == 0;
  }

 private:
  FileDescriptor descriptor_{check_system_call(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")};
};

}  // namespace syntick
