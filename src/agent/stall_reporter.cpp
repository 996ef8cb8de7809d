#include "agent/stall_reporter.h"

#include "base/timing.h"

namespace stackbond {
namespace {

// With two, one lost probe at the end of a channel's outage causes no move.
constexpr int min_answered_round_count = 2;
// Each sign of loss on the channels adds one round, up to this count.
constexpr int max_answered_round_count = 4;
// A stall of this length that ends without a new term shows lossy channels, for `loss_memory`.
constexpr Duration min_lossy_stall = timing::stall_report_interval;
constexpr Duration loss_memory = 30s;
// Before the round that completes a proof, the link has tried other ports and relayed replies, and the group has
// replaced an owner that has crashed.
constexpr Duration first_round_delay = timing::min_reported_stall - timing::stall_report_interval;
// After the resume limit, rounds without replies are this far apart.
constexpr Duration slow_round_interval = timing::stall_timeout;
// Without a reply for this long, the channels have failed too.
constexpr Duration reply_timeout = timing::stall_timeout;
// At 70% loss in each direction, 19 of 20 bursts get an answer.
constexpr int burst_probe_count = 32;
// An owner sends one answer for all probes of a channel that it reads together, so this exceeds the batching of a
// worker and a tunnel.
constexpr Duration burst_probe_interval = 6ms;
// The datagram number of a header has 24 bits.
constexpr uint32_t round_number_mask = 0xffffff;

}  // namespace

std::optional<StallReporter::Round> StallReporter::poll(TimePoint stall_start_time, TimePoint now) {
  if (stall_ && stall_->start_time != stall_start_time && now - stall_->start_time >= min_lossy_stall)
    lossy_until_ = now + loss_memory;
  if (stall_start_time == no_deadline) {
    stall_.reset();
    return std::nullopt;
  }
  if (!stall_ || stall_->start_time != stall_start_time) {
    stall_ = {stall_start_time, stall_start_time + first_round_delay, last_round_number_ + 1};
    stall_->required_round_count = min_answered_round_count + (now < lossy_until_ ? 1 : 0);
  }
  if (now < stall_->next_round_time) return std::nullopt;
  const Duration duration = now - stall_start_time;
  if (now - stall_->reply_time > reply_timeout) stall_->answered_round_count = 0;
  const bool is_slow = duration >= timing::resume_limit && stall_->answered_round_count == 0;
  stall_->next_round_time = now + (is_slow ? slow_round_interval : timing::stall_report_interval);
  const auto duration_ms = static_cast<uint32_t>(std::min<int64_t>(duration / 1ms, UINT32_MAX));
  return Round{++last_round_number_ & round_number_mask, {stall_->challenge, is_proven() ? duration_ms : 0}};
}

bool StallReporter::handle_reply(uint32_t round_number, const StallReply& reply, TimePoint now) {
  const uint32_t number = last_round_number_ - ((last_round_number_ - round_number) & round_number_mask);
  if (!stall_ || number < std::max(stall_->first_round_number, stall_->answered_round_number) ||
      number > last_round_number_) {
    return false;
  }
  stall_->challenge = reply.challenge;
  const bool follows_unanswered_round =
      number > std::max(stall_->first_round_number, stall_->answered_round_number + 1);
  if (follows_unanswered_round && !is_proven())
    stall_->required_round_count = std::min(stall_->required_round_count + 1, max_answered_round_count);
  if (std::exchange(stall_->answered_round_number, number) == number) return true;
  stall_->reply_time = now;
  stall_->next_round_time = std::min(stall_->next_round_time, now + timing::stall_report_interval);
  if (++stall_->answered_round_count == stall_->required_round_count) stall_->next_round_time = now;
  stall_->remaining_probe_count = burst_probe_count;
  stall_->next_probe_time = is_proven() ? no_deadline : now;
  return true;
}

bool StallReporter::take_due_probes(size_t channel_count, TimePoint now) {
  if (!stall_ || now < stall_->next_probe_time) return false;
  stall_->remaining_probe_count -= static_cast<int>(channel_count);
  stall_->next_probe_time = stall_->remaining_probe_count > 0 ? now + burst_probe_interval : no_deadline;
  return true;
}

}  // namespace stackbond
