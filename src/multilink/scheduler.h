#pragma once

#include <optional>
#include <span>

#include "multilink/delay_floor.h"
#include "multilink/flow_limits.h"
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
  // Its pacer has been the limit within the last seconds.
  bool was_recently_full = false;
  // These three are the values of RateController.
  bool is_accelerating = false;
  bool is_starting = false;
  Duration peak_delay{};
  // The one-way delay plus `failure_cost`. Only differences between channels are meaningful.
  Duration delay{};
  // The expected cost of losses and stalls.
  Duration failure_cost{};
  // These two are the values of ChannelSender, which remembers them for longer.
  bool has_random_loss = false;
  // The value of RateController::is_variable().
  bool is_variable = false;
  Duration recent_stall_time{};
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

// What the queue knows about its flows.
struct QueueSummary {
  // The bytes per second of the real-time flows together.
  double real_time_rate = 0;
  // The packets that have numbers and wait for a channel, such as repairs.
  size_t pending_bytes = 0;
  bool has_tunneled_call = false;
  // The next packets include one by which its sender measures the round trip.
  bool needs_steady_delay = false;
  // Nothing is preloaded, and no real-time packet would wait behind packets that are numbered early.
  bool may_number_ahead = false;
  // The value of FlowQueue::is_in_slow_start().
  bool is_in_slow_start = false;
  // The value of SaturationMeter::is_full().
  bool needs_metered_channels = false;
};

// A channel carries data only while more than `bytes` wait for the faster ones.
struct Threshold {
  size_t bytes = 0;
  // It takes the packets behind those bytes, as a slow channel does, but with their numbers. They then arrive in order,
  // and a sender with a small window keeps the faster channels full (journal/numbering_ahead.md).
  bool numbers_ahead = false;
};

// How one channel may be used now.
struct Assignment {
  ChannelSnapshot channel;
  bool is_slow = false;
  Threshold threshold;
};

struct Schedule {
  // The channels that may carry data: the ones that are not slow in order of preference, and then the slow ones.
  boost::container::static_vector<Assignment, max_channel_count> assignments;
  QueueLimits queue_limits;
  FlowLimits flow_limits;
  ChannelClasses classes;
  // How long the peer may keep the receipt for a payload.
  Duration receipt_delay{};
  // The channel that carries a copy of each real-time packet.
  std::optional<ChannelIndex> duplicate_channel;
  // The capacity of the channels with the cheapest policy that are not slow by their delay, and of all with that
  // policy.
  double near_capacity = 0;
  double primary_capacity = 0;
  // A metered channel works beside unmetered ones. It is assigned only for QueueSummary::needs_metered_channels.
  bool has_metered_channel = false;
};

// Orders the usable channels by predicted arrival time and policy. `previous` gives the classes their hysteresis.
Schedule make_schedule(std::span<const ChannelSnapshot> channels, const QueueSummary& queue, ChannelClasses previous);

// Requires a schedule with at least one assignment. `max_rate` is the rate plan in bytes per second.
DelayFloorLimits get_delay_floor_limits(const Schedule& schedule, double max_rate);

}  // namespace stackbond
