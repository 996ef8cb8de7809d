#include "ledger/etcd/watch_set.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace stackbond::etcd {
namespace {

// To replay a watch, etcd decodes every change of every key since the start revision while it blocks writes. A watch
// whose last change is older than this reads a new snapshot instead.
constexpr Revision max_replay_revision_count = 1000;
// A watch whose last change is older than this also reads a snapshot. The automatic compaction may have passed its
// revision, and the CompactionGuard would then restart all watches.
constexpr Duration max_replay_age = CompactionGuard::max_watch_delay;

}  // namespace

WatchSet::WatchSet(RpcLoop& loop, MemberSelector& selector, UpdateHandler handle_update)
    : loop_(loop),
      selector_(selector),
      handle_update_(std::move(handle_update)),
      snapshot_reader_(loop, selector, std::bind_front(&WatchSet::handle_snapshot, this)),
      compaction_guard_(loop, selector, std::bind_front(&WatchSet::restart_watches, this)) {}

void WatchSet::start_watch(WatchId watch_id, std::string prefix) {
  watches_[watch_id].prefix = std::move(prefix);
  if (stream_) subscribe_watch(watch_id);
}

void WatchSet::cancel_watch(WatchId watch_id) {
  const auto node = watches_.extract(watch_id);
  if (node.empty() || subscriptions_.erase(node.mapped().subscription_id) == 0) return;
  etcdserverpb::WatchRequest request;
  request.mutable_cancel_request()->set_watch_id(node.mapped().subscription_id);
  stream_->send_request(std::move(request));
}

TimePoint WatchSet::poll(TimePoint now) {
  last_poll_time_ = now;
  if (stream_ && stream_channel_ != selector_.get_channel()) close_stream();
  if (!stream_ && !watches_.empty() && selector_.is_healthy()) {
    if (now < backoff_.get_retry_time()) return backoff_.get_retry_time();
    open_stream();
  }
  const TimePoint check_time = stream_ ? compaction_guard_.poll(now) : no_deadline;
  return std::min(check_time, snapshot_reader_.poll(now));
}

void WatchSet::open_stream() {
  stream_channel_ = selector_.get_channel();
  stream_.emplace(loop_, stream_channel_, std::bind_front(&WatchSet::handle_response, this),
                  std::bind_front(&WatchSet::handle_close, this));
  for (auto& [watch_id, watch] : watches_) {
    // The count is negative after etcd was restored from a backup.
    const Revision replay_count = selector_.get_revision() - watch.revision;
    if (replay_count < 0 || replay_count > max_replay_revision_count ||
        last_poll_time_ - watch.report_time > max_replay_age)
      watch.revision = 0;
    if (watch.revision != 0) compaction_guard_.require_revision(watch.revision);
    subscribe_watch(watch_id);
  }
}

void WatchSet::restart_watches() {
  spdlog::info("the ledger's recent history was compacted; reading the watched keys again");
  for (auto& [watch_id, watch] : watches_) watch.revision = 0;
  close_stream();
}

void WatchSet::close_stream() {
  stream_.reset();
  stream_channel_.reset();
  subscriptions_.clear();
  snapshot_reader_.cancel_all();
  compaction_guard_.cancel_check();
}

void WatchSet::subscribe_watch(WatchId watch_id) {
  Watch& watch = watches_.at(watch_id);
  watch.pending_events.clear();
  watch.subscription_id = ++last_subscription_id_;
  subscriptions_[watch.subscription_id] = watch_id;
  etcdserverpb::WatchRequest request;
  etcdserverpb::WatchCreateRequest& creation = *request.mutable_create_request();
  creation.set_key(watch.prefix);
  creation.set_range_end(make_range_end(watch.prefix));
  // Starts at the last reported revision, not after it: etcd accepts a start at its compaction revision, although the
  // deletions of that revision are gone.
  creation.set_start_revision(watch.revision);
  creation.set_watch_id(watch.subscription_id);
  stream_->send_request(std::move(request));
}

void WatchSet::handle_response(etcdserverpb::WatchResponse& response) {
  if (response.created() && response.canceled()) {
    return handle_close({grpc::FAILED_PRECONDITION, "watch refused: " + response.cancel_reason()});
  }
  const auto subscription = subscriptions_.find(response.watch_id());
  if (subscription == subscriptions_.end()) return;
  const WatchId watch_id = subscription->second;
  Watch& watch = watches_.at(watch_id);
  if (response.canceled()) {
    // The next revision was compacted.
    subscriptions_.erase(subscription);
    watch.revision = 0;
    return subscribe_watch(watch_id);
  }
  backoff_.record_success();
  if (!response.events().empty()) selector_.report_watch_event(read_monotonic_clock());
  if (response.created() && watch.revision == 0) snapshot_reader_.request_snapshot(watch.subscription_id, watch.prefix);
  std::ranges::move(*response.mutable_events(), std::back_inserter(watch.pending_events));
  if (watch.revision != 0) report_events(watch_id, watch);
}

void WatchSet::handle_close(const grpc::Status& status) {
  selector_.report_failure(status);
  backoff_.record_failure(read_monotonic_clock());
  close_stream();
}

void WatchSet::handle_snapshot(SnapshotReader::Snapshot snapshot) {
  const auto subscription = subscriptions_.find(snapshot.id);
  if (subscription == subscriptions_.end()) return;
  Watch& watch = watches_.at(subscription->second);
  watch.revision = snapshot.revision;
  watch.report_time = last_poll_time_;
  handle_update_(subscription->second,
                 {.is_snapshot = true, .entries = std::move(snapshot.entries), .revision = snapshot.revision});
  report_events(subscription->second, watch);
}

// etcd never splits the events of one revision over two responses.
void WatchSet::report_events(WatchId watch_id, Watch& watch) {
  const Revision reported_revision = watch.revision;
  WatchUpdate update;
  for (etcdserverpb::Event& event : std::exchange(watch.pending_events, {})) {
    etcdserverpb::KeyValue& entry = *event.mutable_kv();
    if (entry.mod_revision() <= reported_revision) continue;
    watch.revision = entry.mod_revision();
    watch.report_time = last_poll_time_;
    const Revision revision = event.type() == etcdserverpb::Event::DELETE ? 0 : entry.mod_revision();
    update.entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), revision});
  }
  update.revision = watch.revision;
  if (!update.entries.empty()) handle_update_(watch_id, std::move(update));
}

}  // namespace stackbond::etcd
