#include "net/log_writer.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

namespace stackbond {
namespace {

constexpr Duration line_write_timeout = 2ms;
constexpr Duration backlog_flush_timeout = 1s;

// An error, such as a full disk, discards the rest of the line.
void write_log_line(int descriptor, std::string_view line) {
  while (!line.empty()) {
    const ssize_t size = write(descriptor, line.data(), line.size());
    if (size <= 0) return;
    line.remove_prefix(size);
  }
}

}  // namespace

struct LogWriter::State {
  // One write per line, so that the lines of processes that share a pipe do not interleave.
  void write_lines(int descriptor) {
    std::unique_lock lock(mutex);
    while (true) {
      line_added.wait(lock, [this] { return !lines.empty() || is_stopping; });
      if (is_stopping) return;
      const std::string& line = lines.front();
      lock.unlock();
      write_log_line(descriptor, line);
      lock.lock();
      backlog_size -= line.size();
      lines.pop_front();
      if (lines.empty()) backlog_written.notify_all();
    }
  }

  void wait_for_backlog(std::unique_lock<std::mutex>& lock, Duration timeout) {
    backlog_written.wait_for(lock, timeout, [this] { return lines.empty(); });
  }

  std::mutex mutex;
  std::condition_variable line_added;
  std::condition_variable backlog_written;
  // Includes the line that is being written.
  std::deque<std::string> lines;
  size_t backlog_size = 0;
  bool is_stopping = false;
};

LogWriter::LogWriter(int descriptor) : state_(std::make_shared<State>()) {
  // The thread inherits this mask. A signal that the process reads from a signalfd must be blocked in every thread.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restoring = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  std::thread([state = state_, descriptor] {
    pthread_setname_np(pthread_self(), "log-writer");
    state->write_lines(descriptor);
  }).detach();
}

LogWriter::~LogWriter() {
  flush_backlog();
  const std::lock_guard lock(state_->mutex);
  state_->is_stopping = true;
  state_->line_added.notify_one();
}

bool LogWriter::try_write_line(std::string_view line, bool is_error) {
  std::unique_lock lock(state_->mutex);
  if (state_->backlog_size >= max_backlog_size) return false;
  state_->lines.emplace_back(line);
  state_->backlog_size += line.size();
  state_->line_added.notify_one();
  if (is_error && state_->lines.size() == 1) state_->wait_for_backlog(lock, line_write_timeout);
  return true;
}

void LogWriter::flush_backlog() {
  std::unique_lock lock(state_->mutex);
  state_->wait_for_backlog(lock, backlog_flush_timeout);
}

}  // namespace stackbond
