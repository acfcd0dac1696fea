// Counts the frames for a service that reach the host's own kernel, whatever made the XDP program pass them.
#pragma once

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "packet/service_set.hpp"

namespace syntick {

class HostTap {
 public:
  explicit HostTap(const Interface& interface);

  // Cumulative. An estimate if more frames arrived between two calls than the socket holds.
  uint64_t count_service_frames(const ServiceSet& services);

 private:
  FileDescriptor socket_;
  uint64_t service_frame_count_ = 0;
  // Of the latest series of service frames for another MAC address.
  int64_t first_foreign_ms_ = 0;
  int64_t last_foreign_ms_ = INT64_MIN / 2;
};

}  // namespace syntick
