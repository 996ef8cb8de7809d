#include "server/bundle_description.h"

#include "wire/channel_report.h"

namespace stackbond {
namespace {

uint64_t to_whole_milliseconds(Duration duration) { return std::max(duration, Duration::zero()) / 1ms; }

// Returns why the channel does not work, or an empty string. Only the agent notices promptly that an idle channel has
// failed. Its report is of no use once the whole site is silent, and an agent of release 0.2.0 sends none.
std::string_view find_failure(const ChannelStatus& status, ChannelFailure reported_failure, Duration site_silence,
                              TimePoint now) {
  if (site_silence > max_site_silence) return "site_silent";
  if (reported_failure != ChannelFailure::none) return get_name(reported_failure);
  if (!status.is_configured) return "closed";
  if (now - status.last_receive_time > channel_live_timeout) return get_name(ChannelFailure::no_answer);
  return {};
}

void describe_path(const ChannelPath& path, const ChannelStatus& status, TimePoint now, management::Channel& channel) {
  channel.set_server_id(to_underlying(path.ingress_id));
  channel.set_site_address(path.path.remote.to_string());
  channel.set_is_relayed(path.is_relayed);
  channel.set_transport(std::string(get_name(get_transport(path.path))));
  channel.set_silence_ms(to_whole_milliseconds(now - status.last_receive_time));
}

void describe_measurements(const ChannelStatus& status, const ChannelRateMeter::Rates& rates,
                           management::Channel& channel) {
  channel.set_policy(std::array{"normal", "metered", "backup", "rationed"}.at(to_underlying(status.policy)));
  channel.set_rtt_ms(to_milliseconds(status.rtt));
  channel.set_rate_bits_per_second(status.rate_bits_per_second);
  channel.set_max_datagram_size(static_cast<uint32_t>(status.max_datagram_size));
  channel.set_sent_bytes(status.sent_bytes);
  channel.set_received_bytes(status.received_bytes);
  channel.set_term_sent_bytes(status.own_sent_bytes);
  channel.set_term_received_bytes(status.own_received_bytes);
  channel.set_sent_datagrams(status.sent_datagrams);
  channel.set_lost_datagrams(status.lost_datagrams);
  channel.set_is_slow(status.is_slow);
  if (rates.loss_fraction) channel.set_loss_fraction(*rates.loss_fraction);
  channel.set_sent_bits_per_second(rates.sent_bits_per_second);
  channel.set_received_bits_per_second(rates.received_bits_per_second);
  channel.set_peak_bits_per_second(rates.peak_bits_per_second);
  channel.set_peak_age_ms(to_whole_milliseconds(rates.peak_age));
}

}  // namespace

void describe_channels(const OwnerLink& link, std::span<const std::optional<ChannelPath>, max_channel_count> paths,
                       const ChannelRateMeter& rate_meter, TimePoint now, management::OwnedBundle& description) {
  const std::vector<ReportedChannel> report = parse_channel_report(link.get_channel_report());
  for (ChannelIndex index = 0; index < max_channel_count; ++index) {
    const ChannelStatus status = link.get_channel_status(index);
    if (!paths[index] && !status.is_configured && index >= report.size()) continue;
    const ReportedChannel reported = index < report.size() ? report[index] : ReportedChannel();
    management::Channel& channel = *description.add_channels();
    channel.set_index(index);
    channel.set_interface_name(reported.uplink_name);
    channel.set_failure(std::string(find_failure(status, reported.failure, now - link.get_last_receive_time(), now)));
    const ChannelState state = paths[index] ? status.state : ChannelState::joining;
    channel.set_state(std::string(get_name(channel.failure().empty() ? state : ChannelState::down)));
    if (state == ChannelState::down && channel.failure().empty())
      channel.set_failure(std::string(get_name(ChannelFailure::no_answer)));
    if (paths[index]) describe_path(*paths[index], status, now, channel);
    if (paths[index] || status.is_configured)
      describe_measurements(status, rate_meter.compute_rates(index, status, now), channel);
  }
}

}  // namespace stackbond
