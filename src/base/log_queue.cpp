#include "base/log_queue.hpp"

#include <thread>
#include <utility>

#include <fmt/core.h>

namespace syntick {
namespace {

constexpr size_t kMaxLogQueueSize = size_t{256} * 1024;
constexpr int kLogWriteTimeoutMs = 500;

// Not through stdio, whose lock exit() would wait for.
void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
    if (size < 0 && errno != EINTR) return;
    if (size > 0) text.remove_prefix(static_cast<size_t>(size));
  }
}

}  // namespace

LogQueue::LogQueue() { std::thread(&LogQueue::run_writer, this).detach(); }

void LogQueue::add_text(std::string_view text) {
  {
    const std::scoped_lock lock(mutex_);
    if (text_.size() < kMaxLogQueueSize) {
      text_ += text;
    } else {
      ++dropped_line_count_;
    }
    if (std::exchange(is_writing_, true)) return;
    idle_event_.wait_for_event(0);  // left by a write that outlasted its timeout
  }
  text_event_.set_event();
  idle_event_.wait_for_event(kLogWriteTimeoutMs);
}

void LogQueue::run_writer() {
  while (true) {
    std::unique_lock lock(mutex_);
    std::string text = std::exchange(text_, {});
    if (const uint64_t count = std::exchange(dropped_line_count_, 0))
      text += fmt::format("dropped {} log lines while stderr was blocked\n", count);
    if (text.empty() && std::exchange(is_writing_, false)) idle_event_.set_event();
    lock.unlock();
    if (text.empty()) text_event_.wait_for_event(-1);
    write_to_stderr(text);
  }
}

}  // namespace syntick
