#pragma once

#include <algorithm>
#include <bit>

#include "multilink/channel.h"

namespace stackbond {

// The channels of a link. A light load uses one or two of them, and the state of the others is not in the cache. The
// set therefore has their deadlines, and a poll visits only those that are awake (journal/dormant_channels.md).
class ChannelSet {
  using Channels = std::array<std::unique_ptr<Channel>, max_channel_count>;

 public:
  // Some channels in ascending order of index. It is its own iterator.
  class Selection {
   public:
    using value_type = Channel*;
    using difference_type = int;

    Selection() = default;
    Selection(const Channels& channels, ChannelMask mask) : channels_(&channels), mask_(mask) {}

    [[nodiscard]] Selection begin() const { return *this; }
    [[nodiscard]] static Selection end() { return {}; }
    Channel* operator*() const { return (*channels_)[std::countr_zero(mask_)].get(); }
    Selection& operator++() {
      mask_ &= mask_ - 1;
      return *this;
    }
    Selection operator++(int) { return std::exchange(*this, ++begin()); }
    bool operator==(const Selection& other) const { return mask_ == other.mask_; }

   private:
    const Channels* channels_ = nullptr;
    unsigned mask_ = 0;
  };

  ChannelSet() { deadlines_.fill(no_deadline); }

  [[nodiscard]] Selection select_channels(ChannelMask mask) const {
    return {channels_, ChannelMask(mask & known_mask_)};
  }
  [[nodiscard]] Selection begin() const { return {channels_, known_mask_}; }
  [[nodiscard]] static Selection end() { return {}; }

  // Returns null if the link has not seen `index`.
  [[nodiscard]] Channel* find_channel(ChannelIndex index) const {
    return index < max_channel_count ? channels_[index].get() : nullptr;
  }

  [[nodiscard]] bool has_working_channel() const {
    return std::ranges::any_of(*this,
                               [](const Channel* channel) { return channel->is_joined && channel->is_usable(); });
  }

  Channel& add_channel(std::unique_ptr<Channel> channel) {
    const ChannelIndex index = channel->index;
    known_mask_ |= get_channel_bit(index);
    wake_channel(index);
    return *(channels_[index] = std::move(channel));
  }

  // The channels that the next poll visits. Whatever gives a channel work before its deadline must wake it.
  [[nodiscard]] Selection list_awake() const { return {channels_, awake_mask_}; }
  // Returns the channels that a poll at `time` visits, unless it wakes others.
  [[nodiscard]] ChannelMask get_due_mask(TimePoint time) const {
    ChannelMask mask = awake_mask_;
    for (ChannelIndex index = 0; time >= deadline_ && index < max_channel_count; ++index)
      mask |= deadlines_[index] <= time ? get_channel_bit(index) : 0;
    return mask;
  }
  // The channels that were awake since set_dormant().
  [[nodiscard]] Selection list_used() const { return {channels_, used_mask_}; }
  [[nodiscard]] ChannelMask get_in_flight_mask() const { return in_flight_mask_; }

  void wake_channel(ChannelIndex index) { wake_channels(get_channel_bit(index)); }
  void wake_all() { wake_channels(known_mask_); }
  void wake_channels(ChannelMask mask) {
    awake_mask_ |= mask & known_mask_;
    used_mask_ |= awake_mask_;
  }

  void wake_due_channels(TimePoint now) {
    if (now < deadline_) return;
    for (ChannelIndex index = 0; index < max_channel_count; ++index) {
      if (deadlines_[index] <= now) wake_channel(index);
    }
  }

  // Ends a poll. It stores get_deadline(channel) for each channel that is awake, and returns the earliest deadline.
  template <typename DeadlineGetter>
  TimePoint update_deadlines(DeadlineGetter get_deadline) {
    if (awake_mask_ == 0) return deadline_;
    in_flight_mask_ &= ~awake_mask_;
    for (const Channel* const channel : list_awake()) {
      deadlines_[channel->index] = get_deadline(*channel);
      if (channel->sender.has_data_in_flight()) in_flight_mask_ |= get_channel_bit(channel->index);
      if (!channel->needs_every_poll()) awake_mask_ &= ~get_channel_bit(channel->index);
    }
    return deadline_ = std::ranges::min(deadlines_);
  }

  void set_dormant(ChannelIndex index) { used_mask_ = (used_mask_ & ~get_channel_bit(index)) | awake_mask_; }

 private:
  ChannelMask known_mask_ = 0;
  ChannelMask used_mask_ = 0;
  ChannelMask awake_mask_ = 0;
  ChannelMask in_flight_mask_ = 0;
  TimePoint deadline_ = no_deadline;
  Channels channels_;
  std::array<TimePoint, max_channel_count> deadlines_;
};

}  // namespace stackbond
