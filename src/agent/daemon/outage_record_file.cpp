#include "agent/daemon/outage_record_file.h"

namespace stackbond {
namespace {

constexpr Duration write_poll_interval = 20ms;
constexpr Duration write_retry_interval = 1s;

}  // namespace

OutageRecordFile::~OutageRecordFile() {
  finish_write();
  if (written_record_ != record_) start_write();
  finish_write();
}

TimePoint OutageRecordFile::poll(const OutageRecord& record, TimePoint now) {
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

void OutageRecordFile::start_write() {
  written_record_ = record_;
  // If no thread can start, finish_write() does the work.
  pending_write_ =
      std::async(std::launch::async | std::launch::deferred, save_outage_record, path_, bundle_id_, record_);
}

void OutageRecordFile::finish_write() {
  if (!pending_write_.valid()) return;
  const std::optional<OutageRecord> record = std::exchange(written_record_, std::nullopt);
  failure_log_.run_step([&] {
    pending_write_.get();
    written_record_ = record;
  });
}

}  // namespace stackbond
