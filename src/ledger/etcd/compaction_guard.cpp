#include "ledger/etcd/compaction_guard.h"

#include <algorithm>

#include "ledger/keys.h"

namespace stackbond::etcd {

void CompactionGuard::require_revision(Revision revision) {
  if (required_revisions_.empty()) required_revisions_.push_back(revision);
  required_revisions_.back() = std::min(required_revisions_.back(), revision);
}

void CompactionGuard::cancel_check() {
  call_.reset();
  check_time_ = distant_past;
}

// The MemberSelector replaces a member that does not answer, which cancels the call.
TimePoint CompactionGuard::poll(TimePoint now) {
  if (call_ || !selector_.is_healthy()) return no_deadline;
  if (now < check_time_ + check_interval) return check_time_ + check_interval;
  check_time_ = now;
  etcdserverpb::RangeRequest request;
  request.set_key(std::string(ledger_prefix));
  request.set_revision(required_revisions_.empty() ? 0 : std::ranges::min(required_revisions_));
  call_ = loop_.start_call<etcdserverpb::RangeResponse>(selector_.get_channel(), "/etcdserverpb.KV/Range", request,
                                                        std::bind_front(&CompactionGuard::handle_response, this));
  return no_deadline;
}

void CompactionGuard::handle_response(const grpc::Status& status, const etcdserverpb::RangeResponse& response) {
  call_.reset();
  if (status.error_code() == grpc::OUT_OF_RANGE) {
    required_revisions_.clear();
    return handle_compaction_();
  }
  if (!status.ok()) return selector_.report_failure(status);
  selector_.report_success(response.header());
  required_revisions_.push_back(response.header().revision());
  if (std::ssize(required_revisions_) > max_watch_delay / check_interval) required_revisions_.pop_front();
}

}  // namespace stackbond::etcd
