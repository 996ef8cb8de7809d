#pragma once

#include <algorithm>
#include <optional>

#include "base/address.h"
#include "base/ids.h"
#include "lab/deployment/address_plan.h"

namespace stackbond::lab {

struct ChannelId {
  size_t site_index = 0;
  ChannelIndex channel = 0;
};

// Gives each channel a series of public addresses: a new one for each new source port and each NAT rebinding. The
// series repeats once the addresses and ports are used up.
class ChannelAddresses {
 public:
  static constexpr size_t max_site_count = (channel_address_count - 1) / max_channel_count / 2;

  ChannelAddresses(size_t site_count, uint16_t first_port, uint16_t port_count)
      : slot_count_(static_cast<uint32_t>(site_count * max_channel_count)),
        addresses_per_channel_((channel_address_count - 1) / slot_count_),
        first_port_(first_port),
        port_count_(port_count) {}

  [[nodiscard]] SocketAddress get_address(ChannelId id, uint32_t generation) const {
    const auto slot = static_cast<uint32_t>(id.site_index * max_channel_count + id.channel);
    return {IpAddress::from_ipv4(first_address + generation % addresses_per_channel_ * slot_count_ + slot),
            static_cast<uint16_t>(first_port_ + generation / addresses_per_channel_ % port_count_)};
  }

  // Returns the channel to whose series `address` belongs. Any other address gives an arbitrary one.
  [[nodiscard]] ChannelId find_channel(const IpAddress& address) const {
    const uint32_t slot = (address.to_ipv4() - first_address) % slot_count_;
    return {slot / max_channel_count, static_cast<ChannelIndex>(slot % max_channel_count)};
  }

 private:
  static constexpr uint32_t first_address = channel_address_base + 1;

  uint32_t slot_count_;
  uint32_t addresses_per_channel_;
  uint16_t first_port_;
  uint16_t port_count_;
};

}  // namespace stackbond::lab
