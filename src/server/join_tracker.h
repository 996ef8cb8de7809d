#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>
#include <vector>

#include "base/timer_queue.h"
#include "server/handshaker.h"

namespace stackbond {

// Follows the join requests that enter the group at this server until a reply leaves through it. It refuses a join that
// the group does not answer in time, so no failure elsewhere leaves a site without an answer.
class JoinTracker {
 public:
  JoinTracker(ControlContext& context, const Messenger& messenger, Handshaker& handshaker)
      : context_(context), messenger_(messenger), handshaker_(handshaker) {}

  // Returns whether the group must see `request`. A repeat of a request that was just answered gets that answer here.
  // One of a request that has timed out is marked as overdue.
  bool track_request(SiteRequest& request);
  void handle_reply(BundleId bundle_id, const control::SiteReply& reply);
  TimePoint poll();

  // Element i counts the joins answered after i ms.
  [[nodiscard]] const std::vector<uint64_t>& get_histogram() const { return histogram_; }

 private:
  // With the request identifier, a forged request cannot affect the join of a real one.
  using JoinKey = std::tuple<BundleId, ChannelIndex, uint64_t>;

  // The repeats of a request that has timed out are refused at once.
  enum class State { answered, waiting, timed_out };

  struct Join {
    SiteRequest request;
    State state = State::answered;
    std::string answer;
    TimePoint start_time;
    TimePoint deadline = no_deadline;
  };

  [[nodiscard]] Duration get_answer_timeout(const SiteRequest& request) const;
  void refuse_join(const JoinKey& key, Join& join);
  void set_state(const JoinKey& key, Join& join, State state, Duration timeout);

  ControlContext& context_;
  const Messenger& messenger_;
  Handshaker& handshaker_;
  // For the requests that name an owner which is known to run.
  TokenBucket redundant_request_budget_{10ms, 100};
  absl::flat_hash_map<JoinKey, Join> joins_;
  size_t waiting_count_ = 0;
  TimerQueue<JoinKey> timers_;
  std::vector<uint64_t> histogram_;
};

}  // namespace stackbond
