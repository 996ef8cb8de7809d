#include "server/join_tracker.h"

namespace stackbond {
namespace {

// Repeats of a request that timed out are refused at once until this long after the latest one.
constexpr Duration repeat_timeout = 300ms;
constexpr size_t max_join_count = 65536;
constexpr size_t max_histogram_size = 1000;

}  // namespace

void JoinTracker::handle_request(const SiteRequest& request) {
  if (joins_.size() >= max_join_count) return;
  const JoinKey key(request.header.bundle_id, request.header.channel);
  Join& join = joins_.try_emplace(key, Join{.start_time = context_.now}).first->second;
  join.request = request;
  const TimePoint answer_deadline = join.start_time + answer_timeout;
  if (context_.now < answer_deadline) {
    timers_.schedule(key, answer_deadline, join.deadline);
    return;
  }
  refuse_join(key, join);
}

void JoinTracker::handle_reply(BundleId bundle_id, ChannelIndex channel) {
  const auto entry = joins_.find(JoinKey(bundle_id, channel));
  if (entry == joins_.end()) return;
  const auto elapsed_ms = static_cast<size_t>((context_.now - entry->second.start_time) / 1ms);
  const size_t index = std::min(elapsed_ms, max_histogram_size - 1);
  histogram_.resize(std::max(histogram_.size(), index + 1));
  ++histogram_[index];
  joins_.erase(entry);
}

TimePoint JoinTracker::poll() {
  while (const auto timer = timers_.pop_expired(context_.now)) {
    const auto entry = joins_.find(timer->second);
    if (entry == joins_.end() || entry->second.deadline != timer->first) continue;
    Join& join = entry->second;
    if (join.deadline > join.start_time + answer_timeout) {
      joins_.erase(entry);
    } else {
      refuse_join(timer->second, join);
    }
  }
  return timers_.get_next_deadline();
}

void JoinTracker::refuse_join(const JoinKey& key, Join& join) {
  const RefusalReason reason = context_.has_quorum() ? RefusalReason::timeout : RefusalReason::no_quorum;
  handshaker_.refuse_join(join.request, reason, /*is_provisional=*/true);
  join.deadline = no_deadline;
  timers_.schedule(key, context_.now + repeat_timeout, join.deadline);
}

}  // namespace stackbond
