#pragma once

#include "lab/checker/check_context.h"
#include "lab/checker/missing_packets.h"

namespace stackbond::lab {

// Finds when a site's upstream packets exceed its rate plan although its agent obeys the plan that it knows: a new term
// releases packets that the agent has numbered before it could learn of a change. The owner then drops packets that it
// has received, which skips no gap.
class RatePlanMeter {
 public:
  void handle_event(const RatePlanSet& event, const CheckContext& context) {
    rate_kbps_ = event.up_kbps;
    change_time_ = context.time;
  }

  void add_delivery(const MissingPacket& packet, size_t size, Duration time) {
    if (rate_kbps_ == 0) return;
    spent_until_ = std::max(spent_until_, time - burst_duration) + Duration(size * 8000 / rate_kbps_);
    if (packet.offer_time < change_time_ + max_notice_delay) backlog_end_ = time + burst_duration;
    if (time < backlog_end_ && spent_until_ >= time) excesses_.push_back({time, time + max_notice_delay});
  }

  // Returns the intervals in which a skip may be such a drop.
  [[nodiscard]] std::span<const Interval> get_excesses() const { return excesses_; }

 private:
  // The least that an owner admits at once.
  static constexpr Duration burst_duration = 3s;
  // Until a site with service learns of a new plan or of a drop.
  static constexpr Duration max_notice_delay = 1s;

  uint32_t rate_kbps_ = 0;
  Duration change_time_{};
  Duration spent_until_ = -burst_duration;
  Duration backlog_end_{};
  std::vector<Interval> excesses_;
};

}  // namespace stackbond::lab
