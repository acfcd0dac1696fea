// Removes ended connections from the XDP program's bitmap of the tuples that may have a socket.
#pragma once

#include <functional>

#include "server/bpf/flood_abi.hpp"

namespace syntick::server {

class TupleBitmapBuilder {
 public:
  // Marks every tuple, since the sockets are not known yet.
  explicit TupleBitmapBuilder(FloodState& floods);

  // Lists the sockets only during a flood, and only if many tuples have been marked since the last time.
  void update_bitmap(const std::function<void()>& report_progress);

 private:
  uint32_t count_used_tuples() const;
  void rebuild_bitmap(const std::function<void()>& report_progress);

  FloodState& floods_;
  uint64_t flood_end_sum_ = 0;
  uint32_t rebuilt_count_ = 0;  // of the used tuples, after the last rebuild
  int64_t next_rebuild_ms_ = 0;
};

}  // namespace syntick::server
