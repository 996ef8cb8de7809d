#include "lab/checker/join_check.h"

#include <utility>

#include "lab/checker/excuses.h"

namespace stackbond::lab {
namespace {

constexpr Duration join_limit = 1s;
// A join that is still open after this long was refused silently.
constexpr Duration silence_limit = 3s;

}  // namespace

void JoinCheck::handle_event(const JoinStarted& event, const CheckContext& context) {
  Channel& channel = channels_.at(event.channel);
  if (channel.request_time) return;
  channel.request_time = context.time;
  if (!channel.first_request_time) channel.first_request_time = context.time;
  ++context.findings.joins[JoinCounter::started];
}

void JoinCheck::handle_event(const JoinAccepted& event, const CheckContext& context) {
  ++context.findings.joins[JoinCounter::accepted];
  is_refused_ = false;
  close_join(event.channel, true, context);
  if (const auto time = std::exchange(channels_[event.channel].first_request_time, std::nullopt)) {
    context.findings.acceptance_times.add(context.time - *time);
  }
}

void JoinCheck::handle_event(const JoinRefused& event, const CheckContext& context) {
  ++context.findings.joins[JoinCounter::refused];
  if (is_valid_enumerator(event.reason)) ++context.findings.refusals[event.reason];
  is_refused_ = true;
  close_join(event.channel, true, context);
}

void JoinCheck::handle_event(const PowerLost& /*event*/, const CheckContext& context) {
  for (ChannelIndex channel = 0; channel < max_channel_count; ++channel) close_join(channel, false, context);
  channels_ = {};
  is_refused_ = false;
}

void JoinCheck::finish(const DeploymentHistory& history, const CheckContext& context) {
  for (ChannelIndex channel = 0; channel < max_channel_count; ++channel) close_join(channel, false, context);
  for (const LateJoin& join : late_joins_) {
    judge_join(join, history, {context.plan, context.findings, context.site_index, join.interval.begin});
  }
}

void JoinCheck::close_join(ChannelIndex channel, bool is_answered, const CheckContext& context) {
  const std::optional<Duration> request_time = std::exchange(channels_.at(channel).request_time, std::nullopt);
  if (!request_time) return;
  const Duration time = context.time - *request_time;
  if (time > join_limit) {
    late_joins_.push_back({channel, {*request_time, context.time}, is_answered});
  } else if (is_answered) {
    context.findings.join_times.add(time);
    context.findings.raw_join_times.add(time);
  }
}

void JoinCheck::judge_join(const LateJoin& join, const DeploymentHistory& history, const CheckContext& context) {
  const Interval part =
      find_longest_part(join.interval, find_channel_outages(join.channel, join.interval, history, context));
  const Duration time = part.get_length();
  Findings& findings = context.findings;
  if (join.is_answered || time > join_limit) {
    findings.join_times.add(time);
    findings.raw_join_times.add(join.interval.get_length());
  }
  if (time <= join_limit) {
    ++findings.joins[JoinCounter::excused];
    return;
  }
  const std::string details =
      fmt::format("the join of channel {} {} after {:.0f} ms, of which {:.0f} ms from {:.3f} s have no excuse",
                  join.channel, join.is_answered ? "was answered" : "had no answer",
                  to_milliseconds(join.interval.get_length()), to_milliseconds(time), to_seconds(part.begin));
  context.report_miss(ViolationKind::join_time, time, "{}", details);
  if (!join.is_answered && time > silence_limit) {
    context.report_violation(ViolationKind::silent_refusal, 1, "{}", details);
  }
}

}  // namespace stackbond::lab
