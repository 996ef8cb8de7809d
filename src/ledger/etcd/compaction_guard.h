#pragma once

#include <deque>
#include <functional>

#include "ledger/etcd/member_selector.h"

namespace stackbond::etcd {

// etcd before 3.4.31 and 3.5.13 skips the compacted events of a watch that is behind, without a notice if the stream is
// full. This class asks the member whether it still has the history that any watch of the stream may need.
class CompactionGuard {
 public:
  // Each check replaces a linearizable probe of the MemberSelector.
  static constexpr Duration check_interval = 2500ms;
  // A watch catches up within this running time of a connected client. The automatic compaction keeps five times as
  // much.
  static constexpr Duration max_watch_delay = std::chrono::minutes(1);

  // After `handle_compaction`, every watch must start again with a snapshot.
  CompactionGuard(RpcLoop& loop, MemberSelector& selector, std::function<void()> handle_compaction)
      : loop_(loop), selector_(selector), handle_compaction_(std::move(handle_compaction)) {}

  // A watch replays the changes from `revision` on.
  void require_revision(Revision revision);
  // The next poll() checks at once.
  void cancel_check();
  TimePoint poll(TimePoint now);

 private:
  void handle_response(const grpc::Status& status, const etcdserverpb::RangeResponse& response);

  RpcLoop& loop_;
  MemberSelector& selector_;
  std::function<void()> handle_compaction_;
  // One for each recent successful check, oldest first. Only a check removes one, so a pause or a partition forgets
  // none.
  std::deque<Revision> required_revisions_;
  CallHandle call_;
  TimePoint check_time_ = distant_past;
};

}  // namespace stackbond::etcd
