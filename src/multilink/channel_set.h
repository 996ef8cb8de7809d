#pragma once

#include <algorithm>
#include <bit>

#include "multilink/channel.h"

namespace stackbond {

// The channels of a link. A light load uses one or two of them, and the state of the others is not in the cache. Those
// are therefore marked as dormant, and a poll visits only the rest (journal/dormant_channels.md).
class ChannelSet {
 public:
  using Selection = boost::container::static_vector<Channel*, max_channel_count>;

  [[nodiscard]] auto begin() const { return channels_.begin(); }
  [[nodiscard]] auto end() const { return channels_.end(); }

  // Returns null if the link has not seen `index`.
  [[nodiscard]] Channel* find_channel(ChannelIndex index) const {
    const bool is_known = index < max_channel_count && (known_mask_ & get_channel_bit(index)) != 0;
    return is_known ? channels_[positions_[index]].get() : nullptr;
  }

  [[nodiscard]] bool has_working_channel() const {
    return std::ranges::any_of(channels_,
                               [](const auto& channel) { return channel->is_joined && channel->is_usable(); });
  }

  Channel& add_channel(std::unique_ptr<Channel> channel) {
    known_mask_ |= get_channel_bit(channel->index);
    awake_mask_ |= get_channel_bit(channel->index);
    const auto position = channels_.begin() + positions_[channel->index];
    for (size_t index = channel->index + 1U; index < max_channel_count; ++index) ++positions_[index];
    return **channels_.insert(position, std::move(channel));
  }

  // Returns the channels that are not dormant, in ascending order of index.
  [[nodiscard]] Selection list_awake() const {
    Selection selection;
    for (unsigned mask = awake_mask_; mask != 0; mask &= mask - 1) {
      selection.push_back(channels_[positions_[std::countr_zero(mask)]].get());
    }
    return selection;
  }

  // The channel must have no work before `wake_time`. Whatever gives it work earlier must wake it.
  void set_dormant(const Channel& channel, TimePoint wake_time) {
    awake_mask_ &= ~get_channel_bit(channel.index);
    wake_time_ = std::min(wake_time_, wake_time);
  }

  void wake_channel(ChannelIndex index) { awake_mask_ |= get_channel_bit(index) & known_mask_; }

  void wake_all() {
    awake_mask_ = known_mask_;
    wake_time_ = no_deadline;
  }

  // Returns when wake_all() is due.
  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }

 private:
  ChannelMask known_mask_ = 0;
  ChannelMask awake_mask_ = 0;
  // By channel index: the number of channels with a lower one.
  std::array<uint8_t, max_channel_count> positions_{};
  TimePoint wake_time_ = no_deadline;
  ChannelList channels_;
};

}  // namespace stackbond
