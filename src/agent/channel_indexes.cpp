#include "agent/channel_indexes.h"

#include <algorithm>

namespace stackbond {

AgentConfig ChannelIndexes::arrange_channels(AgentConfig config) {
  const std::vector<UplinkConfig> uplinks = config.uplinks;
  const std::vector<ChannelPolicy> policies = config.options.channel_policies;
  const auto added_uplinks = std::span(uplinks).subspan(local_channel_count_);
  ++call_count_;
  for (Entry& entry : entries_) {
    if (std::ranges::count(added_uplinks, entry.interface, &UplinkConfig::interface) > 0)
      entry.call_number = call_count_;
  }
  for (const UplinkConfig& uplink : added_uplinks) {
    if (std::ranges::count(entries_, uplink.interface, &Entry::interface) > 0) continue;
    if (local_channel_count_ + entries_.size() < max_channel_count) entries_.emplace_back();
    *std::ranges::min_element(entries_, {}, &Entry::call_number) = {uplink.interface, call_count_};
  }
  config.uplinks.resize(local_channel_count_);
  config.options.channel_policies.resize(local_channel_count_);
  size_t remaining_count = added_uplinks.size();
  for (auto entry = entries_.begin(); remaining_count > 0; ++entry) {
    const auto uplink = std::ranges::find(added_uplinks, entry->interface, &UplinkConfig::interface);
    if (uplink == added_uplinks.end()) {
      config.uplinks.push_back({.interface = entry->interface == config.lan_interface ? "" : entry->interface,
                                .closure = ChannelFailure::disabled});
      config.options.channel_policies.push_back(ChannelPolicy::normal);
    } else {
      config.uplinks.push_back(*uplink);
      config.options.channel_policies.push_back(policies[local_channel_count_ + (uplink - added_uplinks.begin())]);
      --remaining_count;
    }
  }
  return config;
}

}  // namespace stackbond
