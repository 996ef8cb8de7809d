#pragma once

#include <future>

#include "agent/daemon/failure_log.h"
#include "agent/daemon/outage_timer.h"

namespace stackbond {

// Keeps the state file equal to the latest record. It writes on another thread, so that a slow disk delays no packet,
// and repeats a write that has failed.
class OutageRecordFile {
 public:
  // Loads the record.
  OutageRecordFile(std::filesystem::path path, BundleId bundle_id)
      : path_(std::move(path)), bundle_id_(bundle_id), record_(load_outage_record(path_, bundle_id)) {}
  OutageRecordFile(const OutageRecordFile&) = delete;
  OutageRecordFile& operator=(const OutageRecordFile&) = delete;
  // Makes a last attempt if the file is outdated.
  ~OutageRecordFile();

  [[nodiscard]] const OutageRecord& get_record() const { return record_; }
  // Returns the next deadline.
  TimePoint poll(const OutageRecord& record, TimePoint now);

 private:
  void start_write();
  void finish_write();

  std::filesystem::path path_;
  BundleId bundle_id_;
  OutageRecord record_;
  // What the file has, or will have after `pending_write_`. Nothing after a failure.
  std::optional<OutageRecord> written_record_ = record_;
  std::future<void> pending_write_;
  TimePoint retry_time_ = distant_past;
  FailureLog failure_log_;
};

}  // namespace stackbond
