#pragma once

#include <memory>
#include <string_view>

#include "base/time.h"

namespace stackbond {

// Writes to a descriptor on a thread of its own, so that a reader that stops reading blocks no caller. Thread-safe.
class LogWriter {
 public:
  static constexpr size_t max_backlog_size = 256 << 10;

  // `descriptor` must stay open until the backlog is written.
  explicit LogWriter(int descriptor);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  // Waits at most 1 s for the backlog.
  ~LogWriter();

  // Returns false, and discards `line`, if the backlog is full. With `is_error` and no backlog it waits up to 2 ms for
  // the write, because a crash may follow.
  bool try_write_line(std::string_view line, bool is_error);
  // Returns when the backlog is written, or after 1 s.
  void flush_backlog();

 private:
  struct State;
  // Shared with the thread, which outlives the writer if its write blocks.
  std::shared_ptr<State> state_;
};

}  // namespace stackbond
