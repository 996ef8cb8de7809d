#pragma once

#include "agent/site_config.h"

namespace stackbond {

// Keeps the index of each channel that a profile adds, and gives another interface an unused index while there is one.
// Both ends of a link keep a channel's measurements by its index, and another modem's round trip causes losses.
class ChannelIndexes {
 public:
  explicit ChannelIndexes(size_t local_channel_count) : local_channel_count_(local_channel_count) {}

  // Moves the channels after those of agent.toml to their indexes. A removed channel before them stays, and is
  // disabled.
  AgentConfig arrange_channels(AgentConfig config);

 private:
  struct Entry {
    std::string interface;
    // The latest call of arrange_channels() that had the interface.
    uint64_t call_number = 0;
  };

  size_t local_channel_count_;
  // Element N is that of channel `local_channel_count_` + N.
  std::vector<Entry> entries_;
  uint64_t call_count_ = 0;
};

}  // namespace stackbond
