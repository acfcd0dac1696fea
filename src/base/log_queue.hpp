// Writes the log from a thread of its own, so that a stalled reader of stderr stops no other thread.
#pragma once

#include <mutex>
#include <string>

#include "base/event.hpp"

namespace syntick {

// Must never be destroyed, because its thread may be blocked until the process ends.
class LogQueue {
 public:
  LogQueue();

  // Waits briefly until `text` is written, so that a crash loses no line. While the output is blocked it does
  // not wait, and drops what exceeds the queue's size. Callers must exclude each other.
  void add_text(std::string_view text);

 private:
  [[noreturn]] void run_writer();

  std::mutex mutex_;
  std::string text_;
  uint64_t dropped_line_count_ = 0;
  bool is_writing_ = false;
  Event text_event_;
  Event idle_event_;
};

}  // namespace syntick
