#include "server/join_tracker.h"

#include "base/timing.h"

namespace stackbond {
namespace {

// Leaves a geostationary round trip and an outage of 250 ms within the 1 s join limit.
constexpr Duration answer_timeout = timing::join_limit / 10;
// A refusal costs public-key operations, which would slow a group that is only busy. This timeout applies to joins that
// start while many are waiting and are not urgent, and leaves room for two lost requests.
constexpr Duration busy_answer_timeout = timing::join_limit / 4;
constexpr size_t busy_join_count = 32;
// Without a quorum only an existing owner can accept, and it answers at once.
constexpr Duration no_quorum_answer_timeout = timing::heartbeat_interval / 2;
// The earlier requests of an urgent join were lost, which has used up the time that answer_timeout needs.
constexpr Duration urgent_answer_timeout = answer_timeout / 10;
// Between zones, a join also takes these round trips: to the coordinator, for the bids, and four for the commit.
constexpr int round_trips_per_join = 6;
constexpr Duration max_answer_timeout = timing::join_limit - timing::max_channel_round_trip - urgent_answer_timeout;
// A join is remembered for this long after its answer or its latest refusal. It covers the repeats that a geostationary
// channel sends before the first answer reaches the site.
constexpr Duration repeat_timeout = timing::max_channel_round_trip;
constexpr size_t max_join_count = 65536;
constexpr size_t max_histogram_size = timing::join_limit / 1ms;

static_assert(timing::max_channel_round_trip + busy_answer_timeout < timing::join_limit);

bool is_same_handshake(const SiteRequest& first, const SiteRequest& second) {
  return first.is_join() &&
         std::ranges::equal(get_noise_message(first.get_datagram()), get_noise_message(second.get_datagram()));
}

}  // namespace

bool JoinTracker::track_request(SiteRequest& request) {
  // A site that has an owner also joins its channels by probes. Its requests are half of those in a dial storm, and are
  // needed only if that owner has failed.
  if (messenger_.has_recent_datagram(request.header.owner) &&
      !redundant_request_budget_.try_acquire_token(context_.now))
    return false;
  if (joins_.size() >= max_join_count) return true;
  const JoinKey key(request.header.bundle_id, request.header.channel, get_request_id(request.get_datagram()));
  Join& join = joins_[key];
  const bool is_repeat = is_same_handshake(join.request, request);
  if (join.state == State::answered && is_repeat) {
    handshaker_.send_reply(request, view_bytes(join.answer), /*is_provisional=*/true);
    return false;
  }
  // A replay from another port must not divert the refusal.
  if (join.state != State::waiting || !is_repeat) join.request = request;
  if (join.state == State::timed_out) {
    request.message.set_is_overdue(true);
    refuse_join(key, join);
  } else if (join.state == State::answered) {
    // An urgent request without an owner shows that earlier ones have had no answer.
    request.message.set_skips_acknowledgement(!is_urgent_request(request.header) || request.header.owner != no_server);
    join.start_time = context_.now;
    set_state(key, join, State::waiting, get_answer_timeout(request));
  }
  return true;
}

Duration JoinTracker::get_answer_timeout(const SiteRequest& request) const {
  if (is_urgent_request(request.header)) return context_.has_quorum() ? urgent_answer_timeout : Duration::zero();
  const bool is_busy = waiting_count_ >= busy_join_count;
  if (!is_busy && !context_.has_quorum()) return no_quorum_answer_timeout + context_.group_round_trip;
  return std::min((is_busy ? busy_answer_timeout : answer_timeout) + round_trips_per_join * context_.group_round_trip,
                  max_answer_timeout);
}

void JoinTracker::handle_reply(BundleId bundle_id, const control::SiteReply& reply) {
  const auto entry = joins_.find(JoinKey(bundle_id, static_cast<ChannelIndex>(reply.channel()), reply.request_id()));
  if (entry == joins_.end()) return;
  Join& join = entry->second;
  if (join.state == State::answered) return;
  const size_t index = std::min(static_cast<size_t>((context_.now - join.start_time) / 1ms), max_histogram_size - 1);
  histogram_.resize(std::max(histogram_.size(), index + 1));
  ++histogram_[index];
  join.answer = reply.datagram();
  set_state(entry->first, join, State::answered, repeat_timeout);
}

TimePoint JoinTracker::poll() {
  while (const auto timer = timers_.pop_expired(context_.now)) {
    const auto entry = joins_.find(timer->second);
    if (entry == joins_.end() || entry->second.deadline != timer->first) continue;
    if (entry->second.state == State::waiting) {
      refuse_join(entry->first, entry->second);
    } else {
      joins_.erase(entry);
    }
  }
  return timers_.get_next_deadline();
}

void JoinTracker::refuse_join(const JoinKey& key, Join& join) {
  const RefusalReason reason = context_.has_quorum() ? RefusalReason::timeout : RefusalReason::no_quorum;
  handshaker_.refuse_join(join.request, reason, /*is_provisional=*/true);
  set_state(key, join, State::timed_out, repeat_timeout);
}

void JoinTracker::set_state(const JoinKey& key, Join& join, State state, Duration timeout) {
  if (join.state == State::waiting) --waiting_count_;
  if (state == State::waiting) ++waiting_count_;
  join.state = state;
  join.deadline = no_deadline;
  timers_.schedule(key, context_.now + timeout, join.deadline);
}

}  // namespace stackbond
