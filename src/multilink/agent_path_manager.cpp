#include "multilink/agent_path_manager.h"

namespace stackbond {
namespace {

// A keepalive follows this much silence. The shorter value applies when data stops arriving, which is the only sign of
// a failed owner that a site without upstream traffic gets.
constexpr Duration keepalive_interval = 550ms;
constexpr Duration data_silence_timeout = 200ms;
// After idle_time without data, this interval keeps eight IPv6 channels below 1 GB per month.
constexpr Duration idle_keepalive_interval = 700ms;
constexpr Duration idle_time = 10s;
// Below the 30 s after which a NAT may drop a mapping.
constexpr Duration nat_keepalive_interval = 25s;
constexpr Duration agent_probe_interval = 50ms;
// One channel leads a search. The others probe at this interval, and start one interval late.
constexpr Duration follower_probe_interval = 125ms;
// A channel that had been failing for this long when the link fell silent does not lead the search.
constexpr Duration long_failure_time = 500ms;
// While another channel works, a channel of unknown delay probes at this interval until the receipt of a geostationary
// channel's first probe is overdue.
constexpr Duration opening_probe_interval = 200ms;
constexpr Duration opening_time = 2 * opening_probe_interval;
constexpr Duration one_way_port_timeout = 2s;
constexpr int late_owner_margins_per_port = 4;
// A lossy channel has lost more than one in this many datagrams.
constexpr uint64_t lossy_channel_divisor = 200;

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

// Returns the channel that is likely to find an owner first. `silence` is the time since the latest arrival.
const Channel& select_search_leader(const ChannelSet& channels, Duration silence, TimePoint now) {
  return **std::ranges::min_element(channels, {}, [&](const auto& channel) {
    const Duration rtt = channel->sender.get_rtt();
    const bool has_failed = channel->path.get_probing_duration(now) > silence + long_failure_time;
    return std::tuple(!channel->is_active(), has_failed, rtt == Duration::zero(), rtt);
  });
}

TimePoint get_search_probe_time(const Channel& channel, const Channel& leader) {
  if (&channel == &leader || leader.sender.get_rtt() == Duration::zero()) return distant_past;
  const TimePoint port_time = channel.path.get_port_time();
  if (channel.path.get_last_probe_time() < port_time) {
    const bool is_due = !channel.is_joined || channel.path.has_changed_port();
    return is_due ? distant_past : port_time + follower_probe_interval;
  }
  const bool is_slow = channel.sender.get_rtt() > leader.sender.get_rtt() + slow_answer_skew;
  return channel.path.get_last_probe_time() + (is_slow ? 2 : 1) * follower_probe_interval;
}

TimePoint get_repeated_probe_time(const Channel& channel) {
  const TimePoint port_time = channel.path.get_port_time();
  if (channel.path.get_last_probe_time() < port_time) return distant_past;
  const Duration rtt = channel.sender.get_rtt();
  if (channel.is_joined || channel.sender.is_stalled() || channel.answer_deadline == no_deadline)
    return channel.path.get_last_probe_time() + rtt / max_probes_per_round_trip;
  if (rtt != Duration::zero() || channel.sender.is_confirmed()) return channel.answer_deadline;
  return std::min(channel.path.get_last_probe_time() + opening_probe_interval, port_time + opening_time);
}

}  // namespace

void AgentPathManager::handle_probe_request(ChannelMask channels) {
  channels_.wake_all();
  for (const auto& channel : channels_) {
    if ((channels & get_channel_bit(channel->index)) != 0 && !channel->path.is_probing())
      channel->needs_probe = channel->is_open;
  }
}

void AgentPathManager::handle_arrival(Channel& channel, const ChannelHeader& header, bool follows_gap, TimePoint now) {
  contact_ = Contact::established;
  channel.answer_deadline = no_deadline;
  channel.path.handle_arrival(header.requests_relay, follows_gap, now);
}

void AgentPathManager::handle_timeout(bool was_stalled, TimePoint now) {
  if (!was_stalled && now - receiver_.get_last_receive_time() >= min_link_silence) contact_ = Contact::searching;
  if (!was_stalled || is_cut_off(channels_)) stall_start_time_ = std::min(stall_start_time_, now);
}

// If all channels were late together and the owner now answers directly, the cause was at the server. Further ports and
// relayed replies would only add to its work.
void AgentPathManager::handle_progress(const ChannelHeader& header, TimePoint now) {
  stall_start_time_ = no_deadline;
  if (!std::exchange(has_searched_, false) || header.requests_relay) return;
  channels_.wake_all();
  for (const auto& channel : channels_) {
    if (channel->is_joined) channel->path.restart_port_search(now);
  }
}

TimePoint AgentPathManager::poll(TimePoint now) {
  if (contact_ == Contact::established) {
    if (const TimePoint keepalive_time = get_keepalive_time(); now < keepalive_time) return keepalive_time;
    for (const auto& channel : channels_) channel->sender.forget_reverse_queue();
    const Schedule schedule = sender_.update_schedule(now);
    contact_ = schedule.assignments.empty() ? Contact::searching : Contact::keepalive_sent;
    if (!is_searching()) {
      const ChannelIndex index = schedule.assignments.front().channel.index;
      channels_.find_channel(index)->needs_probe = true;
      channels_.wake_channel(index);
    }
  }
  if (is_searching()) {
    has_searched_ = true;
    channels_.wake_all();
  }
  return no_deadline;
}

TimePoint AgentPathManager::get_keepalive_time() const {
  const TimePoint receive_time = receiver_.get_last_receive_time();
  if (receive_time - receiver_.get_last_data_time() < data_silence_timeout / 2)
    return receive_time + data_silence_timeout;
  const bool is_idle =
      receive_time - std::max(receiver_.get_last_data_time(), sender_.get_last_data_time()) > idle_time;
  return receive_time + (is_idle ? idle_keepalive_interval : keepalive_interval);
}

void AgentPathManager::poll_channel(Channel& channel, TimePoint now) {
  PathState& path = channel.path;
  if (now >= get_nat_keepalive_time(channel)) channel.needs_probe = true;
  // Only another server shows whether the loss is the modem's.
  if (channel.sender.has_heavy_loss() && path.try_leave_lossy_port(now)) {
    channel.sender.clear_loss_history();
    channel.needs_probe = true;
    listener_.request_new_port(channel.index);
  }
  if (channel.is_joined && !channel.sender.is_stalled() && now < channel.answer_deadline && !is_searching())
    return path.reset();
  path.start_probing(now);
  if (now >= get_port_change_time(channel)) {
    path.handle_port_change(channel.sender.get_rtt(), now);
    listener_.request_new_port(channel.index);
  }
  if (now < path.get_probe_time()) return;
  // The conditions are checked again sooner, because the other channels may fail meanwhile.
  if (const TimePoint probe_time = get_earliest_probe_time(channel, now); now < probe_time)
    return path.postpone_probe(std::min(probe_time, now + follower_probe_interval));
  channel.needs_probe = true;
  path.schedule_probe(agent_probe_interval, get_max_probe_interval(is_searching() || sender_.is_saturated()), now);
}

TimePoint AgentPathManager::get_earliest_probe_time(const Channel& channel, TimePoint now) const {
  if (channels_.has_working_channel() && !is_searching())
    return std::max(get_repeated_probe_time(channel),
                    channel.path.get_last_probe_time() + channel.sender.get_lateness_margin());
  return get_search_probe_time(channel, select_search_leader(channels_, now - receiver_.get_last_receive_time(), now));
}

TimePoint AgentPathManager::get_port_change_time(const Channel& channel) const {
  const bool is_urgent = is_searching() || is_cut_off(channels_);
  const bool is_owner_late = channel.sender.get_lateness_margin() > Duration::zero();
  TimePoint time = channel.path.get_port_change_time(channel.sender.get_rtt(), is_urgent,
                                                     is_owner_late ? no_deadline : receiver_.get_last_receive_time());
  if (is_urgent || time == no_deadline) return time;
  // A new port costs a late owner more than its silence costs the site.
  time += late_owner_margins_per_port * channel.sender.get_lateness_margin();
  if (!channel.is_joined) return time;
  // A port that works in one direction has more likely met a burst of losses than a failed server.
  const TimePoint port_time = channel.path.get_port_time();
  const TimePoint limit = port_time + one_way_port_timeout;
  // So has the first port of a channel that often loses datagrams.
  if (!channel.path.has_changed_port() &&
      channel.sender.get_lost_count() * lossy_channel_divisor > channel.sent_datagrams)
    return std::max(time, limit);
  return std::max(
      time, channel.sender.is_stalled() ? std::min(limit, channel.last_receive_time + (time - port_time)) : limit);
}

TimePoint AgentPathManager::get_channel_deadline(const Channel& channel) const {
  if (!channel.path.is_probing()) return std::min(channel.answer_deadline, get_nat_keepalive_time(channel));
  return std::min(channel.path.get_probe_time(), get_port_change_time(channel));
}

void AgentPathManager::prepare_control_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint now) {
  if (datagram.flags.is_probe && channel.answer_deadline == no_deadline)
    channel.answer_deadline = now + channel.sender.get_probe_timeout();
}

}  // namespace stackbond
