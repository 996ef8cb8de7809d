#include "server/site_observer.h"

namespace stackbond {
namespace {

// A channel that returns within this time of its reported failure has had no outage.
constexpr Duration min_failure_duration = 1500ms;
// How long an agent probes before it reports no_answer, with the wait for the next observation.
constexpr Duration no_answer_detection_time = 4500ms;
// An agent sends its channel report and its status within this time of a term's start, unless its release has none.
constexpr Duration first_report_timeout = 3s;

}  // namespace

std::optional<SiteObservation> SiteObserver::observe_site(const OwnerLink& link, const SiteStatus* status,
                                                          Duration max_silence, TimePoint now) {
  if (const Duration silence = now - link.get_last_receive_time(); silence >= max_silence) {
    is_settled_ = false;
    channels_.reset();
    failures_.clear();
    return std::exchange(is_silent_, true) ? std::nullopt : std::optional(SiteObservation{silence});
  }
  const ByteView report = link.get_channel_report();
  if ((is_settled_ && std::ranges::equal(report, report_)) || link.get_last_receive_time() <= term_start_time_ ||
      ((report.empty() || status == nullptr) && now - term_start_time_ < first_report_timeout)) {
    return std::nullopt;
  }
  report_.assign(report.begin(), report.end());
  is_silent_ = false;
  is_settled_ = true;
  const std::vector<ReportedChannel> reported = parse_channel_report(report);
  failures_.resize(reported.size());
  SiteObservation observation;
  for (ChannelIndex index = 0; index < reported.size(); ++index) {
    ChannelObservation& channel = observation.channels.emplace_back(observe_channel(link, index, reported[index], now));
    is_settled_ = is_settled_ && channel.failure;
    if (status == nullptr || status->channels.size() != reported.size()) continue;
    channel.kind = status->channels[index].kind;
    channel.carrier = status->channels[index].carrier;
  }
  if (std::exchange(channels_, observation.channels) == observation.channels) return std::nullopt;
  for (size_t index = 0; index < failures_.size(); ++index) {
    if (failures_[index].report_time != no_deadline)
      observation.channels[index].failure_age = now - failures_[index].start_time;
  }
  return observation;
}

ChannelObservation SiteObserver::observe_channel(const OwnerLink& link, ChannelIndex index,
                                                 const ReportedChannel& reported, TimePoint now) {
  ChannelObservation channel{reported.uplink_name, reported.failure};
  Failure& failure = failures_[index];
  if (!is_outage(reported.failure)) {
    failure = {};
    return channel;
  }
  if (failure.report_time == no_deadline) {
    const Duration detection_time = reported.failure == ChannelFailure::no_answer ? no_answer_detection_time : interval;
    failure = {now, std::max(link.get_channel_status(index).last_receive_time, now - detection_time)};
  }
  if (now - failure.report_time < min_failure_duration) channel.failure.reset();
  return channel;
}

}  // namespace stackbond
