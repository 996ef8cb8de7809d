#include "lab/checker/join_check.h"

#include <algorithm>

namespace stackbond::lab {
namespace {

// A longer loss of all datagrams in one direction restarts the limit.
constexpr Duration min_outage = 250ms;
// A join that is still open after this long was refused silently.
constexpr Duration silence_limit = 3s;

}  // namespace

void JoinCheck::Join::add_datagram(DropSeries& drops, bool is_dropped, Duration time) {
  if (!is_dropped) return end_drop_series(drops, time);
  if (drops.count++ == 0) drops.start_time = time;
}

void JoinCheck::Join::end_drop_series(DropSeries& drops, Duration time) {
  // One lost datagram and a slow retry are no outage.
  if (drops.count > 1 && time - drops.start_time > min_outage) limit_start_time = std::max(limit_start_time, time);
  drops = {};
}

void JoinCheck::handle_event(const JoinStarted& event, const CheckContext& context) {
  if (std::ranges::count(open_joins_, event.channel, &Join::channel) > 0) return;
  Join& join = open_joins_.emplace_back(Join{event.channel, context.time, context.time});
  const auto backlog = std::ranges::find(backlogs_, event.channel, &ChannelBacklogged::channel);
  if (backlog != backlogs_.end()) {
    if (backlog->end - context.time > min_outage) join.limit_start_time = backlog->end;
    backlogs_.erase(backlog);
  }
  ++context.findings.joins[JoinCounter::started];
}

void JoinCheck::handle_event(const JoinDatagram& event, const CheckContext& context) {
  const auto join = std::ranges::find(open_joins_, event.channel, &Join::channel);
  if (join == open_joins_.end()) return;
  join->add_datagram(join->channel_drops[event.direction], event.is_dropped != 0, context.time);
}

void JoinCheck::handle_event(const JoinDatagramRouted& event, const CheckContext& context) {
  const auto join = std::ranges::find(open_joins_, event.channel, &Join::channel);
  if (join != open_joins_.end()) join->add_datagram(join->server_drops, event.is_dropped != 0, context.time);
}

void JoinCheck::handle_event(const JoinAccepted& event, const CheckContext& context) {
  ++context.findings.joins[JoinCounter::accepted];
  is_refused_ = false;
  answer_join(event.channel, context);
}

void JoinCheck::handle_event(const JoinRefused& event, const CheckContext& context) {
  ++context.findings.joins[JoinCounter::refused];
  if (is_valid_enumerator(event.reason)) ++context.findings.refusals[event.reason];
  is_refused_ = true;
  answer_join(event.channel, context);
}

void JoinCheck::handle_event(const PowerLost& /*event*/, const CheckContext& context) {
  finish(context);
  is_refused_ = false;
}

void JoinCheck::finish(const CheckContext& context) {
  for (const Join& join : open_joins_) judge_join(join, false, context);
  open_joins_.clear();
}

void JoinCheck::answer_join(ChannelIndex channel, const CheckContext& context) {
  const auto join = std::ranges::find(open_joins_, channel, &Join::channel);
  if (join == open_joins_.end()) return;
  judge_join(*join, true, context);
  open_joins_.erase(join);
}

void JoinCheck::judge_join(Join join, bool is_answered, const CheckContext& context) {
  for (const Direction direction : both_directions) join.end_drop_series(join.channel_drops[direction], context.time);
  join.end_drop_series(join.server_drops, context.time);
  const Duration raw_time = context.time - join.start_time;
  const Duration time =
      raw_time > join_limit ? std::max(context.time - join.limit_start_time, Duration::zero()) : raw_time;
  Findings& findings = context.findings;
  if (time < raw_time) ++findings.joins[JoinCounter::excused];
  if (is_answered || time > join_limit) {
    findings.join_times.add(time);
    findings.raw_join_times.add(raw_time);
  }
  if (time <= join_limit) return;
  const std::string details =
      fmt::format("the join of channel {} from {:.3f} s {} after {:.0f} ms ({:.0f} ms since the last outage)",
                  join.channel, to_seconds(join.start_time), is_answered ? "was answered" : "had no answer",
                  to_milliseconds(raw_time), to_milliseconds(time));
  if (join.limit_start_time < context.plan.scenario.warmup &&
      context.time <= context.plan.scenario.warmup + join_limit) {
    ++findings.joins[JoinCounter::late_in_warmup];
  } else {
    context.report_violation(ViolationKind::join_time, 1, "{}", details);
  }
  if (!is_answered && time > silence_limit) context.report_violation(ViolationKind::silent_refusal, 1, "{}", details);
}

}  // namespace stackbond::lab
