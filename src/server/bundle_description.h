#pragma once

#include "multilink/owner_link.h"
#include "server/channel_rate_meter.h"
#include "server/site_transport.h"
#include "wire/management.pb.h"

namespace stackbond {

// Even an idle agent sends several keepalives in this time, and it probes every channel when one gets no answer.
inline constexpr Duration max_site_silence = 3s;

// Adds every channel of the site to `description`: those that reach this owner, which have an element in `paths`, and
// those that it only knows of from the agent's settings or channel report.
void describe_channels(const OwnerLink& link, std::span<const std::optional<ChannelPath>, max_channel_count> paths,
                       const ChannelRateMeter& rate_meter, TimePoint now, management::OwnedBundle& description);

}  // namespace stackbond
