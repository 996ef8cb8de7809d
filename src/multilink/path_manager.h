#pragma once

#include "multilink/channel_set.h"
#include "multilink/outgoing_datagram.h"

namespace stackbond {

// A timeout concerns one channel if another has delivered a datagram within this time.
inline constexpr Duration min_link_silence = 50ms;
// A stalled channel beside a working one sends at most this many probes per round trip.
inline constexpr int max_probes_per_round_trip = 4;
// A channel is slow to answer if it takes this much longer than another one.
inline constexpr Duration slow_answer_skew = 150ms;

// Returns the longest time between two probes of a failed channel. One that `is_needed` must return within seconds of
// its recovery, even if a burst of losses takes several probes.
constexpr Duration get_max_probe_interval(bool is_needed) { return is_needed ? 500ms : 2s; }

// Decides when the channels of one end of a link are probed, and by which route their datagrams return. It keeps one
// PathState per channel, and asks for a probe by setting Channel::needs_probe.
class PathManager {
 public:
  virtual ~PathManager() = default;

  // An authentic datagram has arrived on `channel`. With `follows_gap`, the one before it has not.
  virtual void handle_arrival(Channel& /*channel*/, const ChannelHeader& /*header*/, bool /*follows_gap*/,
                              TimePoint /*now*/) {}
  // A receipt is overdue on a channel, which is now stalled.
  virtual void handle_timeout(bool /*was_stalled*/, TimePoint /*now*/) {}
  // The receipt in the datagram with `header` has settled a datagram.
  virtual void handle_progress(const ChannelHeader& /*header*/, TimePoint /*now*/) {}
  // Runs the timers that concern all channels, and returns their deadline.
  virtual TimePoint poll(TimePoint /*now*/) { return no_deadline; }
  // These two require an active channel.
  virtual void poll_channel(Channel& channel, TimePoint now) = 0;
  [[nodiscard]] virtual TimePoint get_channel_deadline(const Channel& channel) const = 0;
  // `datagram` is a probe, an answer or a null datagram that is about to leave on `channel`.
  virtual void prepare_control_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint now) = 0;
  // Returns the value of ChannelHeader::requests_relay.
  [[nodiscard]] virtual bool is_relayed(const Channel& channel, TimePoint now) const = 0;

  // The channels that the peer is yet to be asked to probe.
  [[nodiscard]] bool has_probe_request() const { return probe_request_ != 0; }
  ChannelMask take_probe_request() { return std::exchange(probe_request_, 0); }
  void add_probe_request(ChannelIndex index) { probe_request_ |= get_channel_bit(index); }

 private:
  ChannelMask probe_request_ = 0;
};

}  // namespace stackbond
