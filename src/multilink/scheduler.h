#pragma once

#include <span>

#include "multilink/delay_floor.h"
#include "multilink/flow_profile.h"
#include "multilink/link_options.h"
#include "multilink/queue_manager.h"
#include "wire/frames.h"

namespace stackbond {

// What the scheduler knows about a channel that works, or that has just stopped working.
struct ChannelSnapshot {
  ChannelIndex index = 0;
  ChannelPolicy policy = ChannelPolicy::normal;
  // Unset if the channel has just failed. It then carries nothing, and still keeps the head of the queue off slow and
  // more expensive channels.
  bool is_usable = true;
  bool has_delay = true;
  // The channel has sent within the last few milliseconds.
  bool is_in_use = false;
  // These three are the values of RateController.
  bool is_accelerating = false;
  bool is_starting = false;
  Duration peak_delay{};
  // The one-way delay plus `failure_cost`. Only differences between channels are meaningful.
  Duration delay{};
  // The expected cost of losses and stalls.
  Duration failure_cost{};
  // The time from sending a datagram to its receipt, with and without queueing.
  Duration feedback_delay{};
  Duration base_feedback_delay{};
  // In bytes per second, now and over the last seconds of full load.
  double capacity = 0;
  double mean_capacity = capacity;
};

// The decisions that one schedule passes to the next.
struct ChannelClasses {
  // The channels that do not carry the head of the queue.
  ChannelMask slow = 0;
  // The channels whose load the others could easily carry.
  ChannelMask replaceable = 0;
  // The channel that goes first for QueueSummary::needs_steady_delay.
  ChannelMask dominant = 0;
};

// What the queue knows about calls and other sparse flows.
struct QueueSummary {
  Scheduling scheduling = Scheduling::late_binding;
  CallKind call = CallKind::none;
  // The next packets include one by which its sender measures the round trip.
  bool needs_steady_delay = false;
  size_t queued_bytes = 0;
};

// How one channel may be used now.
struct Assignment {
  ChannelSnapshot channel;
  bool is_slow = false;
  // The channel carries data only while more than this many bytes wait for the faster ones. A slow channel takes the
  // packets behind those bytes.
  size_t threshold_bytes = 0;
};

struct Schedule {
  // The channels that may carry data: the ones that are not slow in order of preference, and then the slow ones.
  boost::container::static_vector<Assignment, max_channel_count> assignments;
  QueueLimits queue_limits;
  ChannelClasses classes;
};

// Orders the usable channels by predicted arrival time and policy. `previous` gives the classes their hysteresis.
Schedule make_schedule(std::span<const ChannelSnapshot> channels, const QueueSummary& queue, ChannelClasses previous);

// Requires a schedule with at least one assignment. `max_rate` is the rate plan in bytes per second.
DelayFloorLimits get_delay_floor_limits(const Schedule& schedule, Scheduling scheduling, double max_rate);

}  // namespace stackbond
