#include "multilink/link_state.h"

namespace stackbond {
namespace {

// An agent sends a keepalive after this much silence. The shorter value applies when data stops arriving, which is the
// only sign of a failed owner that a site without upstream traffic gets.
constexpr Duration keepalive_interval = 550ms;
constexpr Duration data_silence_timeout = 200ms;
// After idle_time without data, this interval keeps eight IPv6 channels below 1 GB per month.
constexpr Duration idle_keepalive_interval = 700ms;
constexpr Duration idle_time = 10s;
// Below the 30 s after which a NAT may drop a mapping.
constexpr Duration nat_keepalive_interval = 25s;
// A timeout starts the search on all channels if nothing has arrived for this long.
constexpr Duration search_silence = 50ms;
constexpr Duration agent_probe_interval = 50ms;
constexpr Duration owner_probe_interval = 100ms;
constexpr Duration max_search_probe_interval = 500ms;
constexpr Duration max_probe_interval = 2s;
// An owner stops probing after this much silence, because the agent probes as soon as it can.
constexpr Duration owner_silence_limit = 2s;
constexpr Duration floor_interval = 200ms;
// One channel leads a search. The others probe at this interval, and start one interval late.
constexpr Duration follower_probe_interval = 125ms;
// A channel is slow if it answers this much later than another one.
constexpr Duration slow_channel_skew = 150ms;
// A channel that had been failing for this long when the link fell silent does not lead the search.
constexpr Duration long_failure_time = 500ms;
// While another channel works, a channel of unknown delay probes at this interval until the receipt of a geostationary
// channel's first probe is overdue.
constexpr Duration opening_probe_interval = 200ms;
constexpr Duration opening_time = 2 * opening_probe_interval;
// A stalled channel beside a working one sends at most this many probes per round trip.
constexpr int max_probes_per_round_trip = 4;

static_assert(nat_keepalive_interval < channel_live_timeout);

TimePoint get_nat_keepalive_time(const Channel& channel) {
  if (channel.answer_deadline != no_deadline) return no_deadline;
  return std::min(channel.last_send_time, channel.last_receive_time) + nat_keepalive_interval;
}

// True if no channel is known to carry datagrams to the owner, although some may still arrive from it.
bool is_cut_off(const ChannelSet& channels) {
  return std::ranges::all_of(channels,
                             [](const auto& channel) { return !channel->is_active() || channel->sender.is_stalled(); });
}

bool has_working_channel(const ChannelSet& channels) {
  return std::ranges::any_of(channels, [](const auto& channel) { return channel->is_joined && channel->is_usable(); });
}

// Returns the channel that is likely to find an owner first. `silence` is the time since the latest arrival.
const Channel& select_search_leader(const ChannelSet& channels, Duration silence, TimePoint now) {
  return **std::ranges::min_element(channels, {}, [&](const auto& channel) {
    const Duration rtt = channel->sender.get_rtt();
    const bool has_failed = channel->monitor.get_probing_duration(now) > silence + long_failure_time;
    return std::tuple(!channel->is_active(), has_failed, rtt == Duration::zero(), rtt);
  });
}

// These two return the time before which a probe on the agent's `channel` is not worth its cost.
TimePoint get_search_probe_time(const Channel& channel, const Channel& leader) {
  if (&channel == &leader || leader.sender.get_rtt() == Duration::zero()) return distant_past;
  const TimePoint port_time = channel.monitor.get_port_time();
  if (channel.monitor.get_last_probe_time() < port_time) {
    const bool is_due = !channel.is_joined || channel.monitor.has_changed_port();
    return is_due ? distant_past : port_time + follower_probe_interval;
  }
  const bool is_slow = channel.sender.get_rtt() > leader.sender.get_rtt() + slow_channel_skew;
  return channel.monitor.get_last_probe_time() + (is_slow ? 2 : 1) * follower_probe_interval;
}

TimePoint get_repeated_probe_time(const Channel& channel) {
  const TimePoint port_time = channel.monitor.get_port_time();
  if (channel.monitor.get_last_probe_time() < port_time) return distant_past;
  const Duration rtt = channel.sender.get_rtt();
  if (channel.is_joined || channel.sender.is_stalled() || channel.answer_deadline == no_deadline)
    return channel.monitor.get_last_probe_time() + rtt / max_probes_per_round_trip;
  if (rtt != Duration::zero() || channel.sender.is_confirmed()) return channel.answer_deadline;
  return std::min(channel.monitor.get_last_probe_time() + opening_probe_interval, port_time + opening_time);
}

}  // namespace

void Link::State::expire_datagrams(TimePoint now) {
  for (Channel* const channel : channels_.list_awake()) {
    if (channel->sender.get_deadline() > now) continue;
    const bool was_stalled = channel->sender.is_stalled();
    channel->sender.handle_timeout(now);
    if (channel->is_active()) channel->monitor.start_probing(now);
    if (is_agent() && !was_stalled && now - last_receive_time_ >= search_silence) is_searching_ = true;
    if (is_agent() && (!was_stalled || is_cut_off(channels_))) stall_start_time_ = std::min(stall_start_time_, now);
  }
}

TimePoint Link::State::schedule_keepalive(TimePoint now) {
  if (!is_agent() || has_open_keepalive_ || is_searching_) return no_deadline;
  const bool has_data_stopped = last_receive_time_ - last_data_receive_time_ < data_silence_timeout / 2;
  const bool is_idle = last_receive_time_ - std::max(last_data_receive_time_, last_data_send_time_) > idle_time;
  const Duration interval = is_idle ? idle_keepalive_interval : keepalive_interval;
  const TimePoint keepalive_time = last_receive_time_ + (has_data_stopped ? data_silence_timeout : interval);
  if (now < keepalive_time) return keepalive_time;
  const Schedule schedule = schedule_channels(now);
  if (schedule.assignments.empty()) {
    is_searching_ = true;
  } else {
    Channel& channel = *schedule.assignments.front().channel;
    channel.needs_probe = has_open_keepalive_ = true;
    channels_.wake_channel(channel.index);
  }
  return no_deadline;
}

TimePoint Link::State::schedule_floor(TimePoint now) {
  if (!source_.get_buffer().get_floor()) return no_deadline;
  if (now >= term_->next_floor_time) {
    term_->next_floor_time = now + floor_interval;
    channels_.wake_all();
    for (const auto& channel : channels_)
      channel->needs_null_datagram = channel->needs_null_datagram || channel->is_usable();
  }
  return term_->next_floor_time;
}

void Link::State::schedule_agent_probe(Channel& channel, TimePoint now) {
  ChannelMonitor& monitor = channel.monitor;
  if (now >= get_nat_keepalive_time(channel)) channel.needs_probe = true;
  if (channel.is_joined && !channel.sender.is_stalled() && now < channel.answer_deadline && !is_searching_) {
    monitor.reset();
    return;
  }
  monitor.start_probing(now);
  if (now >= monitor.get_port_change_time(channel.sender.get_rtt(), is_searching_ || is_cut_off(channels_))) {
    monitor.handle_port_change(channel.sender.get_rtt(), now);
    listener_.request_new_port(channel.index);
  }
  if (now < monitor.get_probe_time()) return;
  const TimePoint probe_time =
      has_working_channel(channels_) && !is_searching_
          ? get_repeated_probe_time(channel)
          : get_search_probe_time(channel, select_search_leader(channels_, now - last_receive_time_, now));
  // The conditions are checked again sooner, because the other channels may fail meanwhile.
  if (now < probe_time) return monitor.postpone_probe(std::min(probe_time, now + follower_probe_interval));
  channel.needs_probe = true;
  monitor.schedule_probe(agent_probe_interval, is_searching_ ? max_search_probe_interval : max_probe_interval, now);
}

void Link::State::schedule_owner_probe(Channel& channel, TimePoint now) {
  ChannelMonitor& monitor = channel.monitor;
  if (channel.needs_answer && !channel.sender.has_delay() && now - channel.last_send_time > slow_channel_skew &&
      has_working_channel(channels_)) {
    // The first probe of a slow channel also gets a receipt on a fast one, which completes its join.
    channel.arrivals.repeat_receipt();
    send_link_control(now);
  }
  if (!channel.sender.is_stalled()) {
    monitor.reset();
    return;
  }
  monitor.start_probing(now);
  if (now < monitor.get_probe_time()) return;
  monitor.schedule_probe(std::max(owner_probe_interval, channel.sender.get_rtt() / max_probes_per_round_trip),
                         max_probe_interval, now);
  if (now - last_receive_time_ > owner_silence_limit) return;
  channel.needs_probe = true;
  // Only the agent's own probe can show a changed address, or that its receipts on this channel are lost too.
  if (now - channel.last_receive_time > search_silence) {
    term_->probe_request |= get_channel_bit(channel.index);
  }
}

void Link::State::request_probe(ChannelIndex index) {
  if (!term_) return;
  if (!is_agent()) {
    term_->probe_request |= get_channel_bit(index);
  } else if (Channel* const channel = channels_.find_channel(index); channel != nullptr && channel->is_active()) {
    channel->needs_probe = true;
    channels_.wake_channel(index);
  }
  deadline_ = distant_past;
}

TimePoint Link::State::get_channel_deadline(const Channel& channel) const {
  const TimePoint timeout = channel.sender.get_deadline();
  if (!channel.is_active()) return timeout;
  const ChannelMonitor& monitor = channel.monitor;
  if (!is_agent()) return std::min(timeout, monitor.get_probe_time());
  if (!monitor.is_probing()) {
    return std::min({timeout, channel.answer_deadline, get_nat_keepalive_time(channel)});
  }
  return std::min({timeout, monitor.get_probe_time(),
                   monitor.get_port_change_time(channel.sender.get_rtt(), is_searching_ || is_cut_off(channels_))});
}

}  // namespace stackbond
