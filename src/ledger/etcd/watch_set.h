#pragma once

#include <functional>
#include <map>
#include <optional>

#include "ledger/etcd/compaction_guard.h"
#include "ledger/etcd/member_selector.h"
#include "ledger/etcd/snapshot_reader.h"
#include "ledger/etcd/watch_stream.h"
#include "ledger/store.h"

namespace stackbond::etcd {

// Multiplexes all watches on one stream to the selected member, and moves them when the selection changes.
//
// A watch first subscribes at the member's current revision and then reads its snapshot. In the opposite order it would
// start in the past, and etcd serves such watches from a loop that runs only every 100 ms.
class WatchSet {
 public:
  using UpdateHandler = std::function<void(WatchId, WatchUpdate)>;

  WatchSet(RpcLoop& loop, MemberSelector& selector, UpdateHandler handle_update);

  void start_watch(WatchId watch_id, std::string prefix);
  void cancel_watch(WatchId watch_id);
  TimePoint poll(TimePoint now);
  [[nodiscard]] uint64_t get_page_count() const { return snapshot_reader_.get_page_count(); }

 private:
  struct Watch {
    std::string prefix;
    // The identifier on the stream. It changes with each subscription, so that late responses find no watch.
    int64_t subscription_id = 0;
    // Every change up to this revision has been reported. 0 while the watch needs a snapshot.
    Revision revision = 0;
    // When `revision` was last raised.
    TimePoint report_time = distant_past;
    // The events that arrived while the snapshot was being read.
    std::vector<etcdserverpb::Event> pending_events;
  };

  void open_stream();
  void close_stream();
  void restart_watches();
  void subscribe_watch(WatchId watch_id);
  void handle_response(etcdserverpb::WatchResponse& response);
  void handle_close(const grpc::Status& status);
  void handle_snapshot(SnapshotReader::Snapshot snapshot);
  void report_events(WatchId watch_id, Watch& watch);

  RpcLoop& loop_;
  MemberSelector& selector_;
  UpdateHandler handle_update_;
  SnapshotReader snapshot_reader_;
  CompactionGuard compaction_guard_;
  std::map<WatchId, Watch> watches_;
  std::map<int64_t, WatchId> subscriptions_;
  int64_t last_subscription_id_ = 0;
  Channel stream_channel_;
  std::optional<WatchStream> stream_;
  Backoff backoff_;
  TimePoint last_poll_time_ = distant_past;
};

}  // namespace stackbond::etcd
