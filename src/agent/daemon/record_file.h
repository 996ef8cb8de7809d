#pragma once

#include <functional>
#include <future>
#include <optional>

#include "agent/daemon/failure_log.h"
#include "base/time.h"

namespace stackbond {

// Keeps a state file equal to the latest record. It writes on another thread, so that a slow disk delays no packet, and
// repeats a write that has failed.
template <typename Record>
class RecordFile {
 public:
  // The file has `record`. `save_record` may throw std::system_error.
  RecordFile(Record record, std::function<void(const Record&)> save_record)
      : save_record_(std::move(save_record)), record_(std::move(record)) {}
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;
  // Makes a last attempt if the file is outdated.
  ~RecordFile() {
    finish_write();
    if (written_record_ != record_) start_write();
    finish_write();
  }

  [[nodiscard]] const Record& get_record() const { return record_; }

  // Returns the next deadline.
  TimePoint poll(const Record& record, TimePoint now) {
    record_ = record;
    if (pending_write_.valid() && pending_write_.wait_for(0s) == std::future_status::timeout)
      return now + write_poll_interval;
    finish_write();
    if (written_record_ == record_) return no_deadline;
    if (!written_record_ && now < retry_time_) return retry_time_;
    retry_time_ = now + write_retry_interval;
    start_write();
    return now + write_poll_interval;
  }

 private:
  static constexpr Duration write_poll_interval = 20ms;
  static constexpr Duration write_retry_interval = 1s;

  void start_write() {
    written_record_ = record_;
    // If no thread can start, finish_write() does the work.
    pending_write_ = std::async(std::launch::async | std::launch::deferred, save_record_, record_);
  }

  void finish_write() {
    if (!pending_write_.valid()) return;
    const std::optional<Record> record = std::exchange(written_record_, std::nullopt);
    failure_log_.run_step([&] {
      pending_write_.get();
      written_record_ = record;
    });
  }

  std::function<void(const Record&)> save_record_;
  Record record_;
  // What the file has, or will have after `pending_write_`. Nothing after a failure.
  std::optional<Record> written_record_ = record_;
  std::future<void> pending_write_;
  TimePoint retry_time_ = distant_past;
  FailureLog failure_log_;
};

}  // namespace stackbond
