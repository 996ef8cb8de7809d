#pragma once

#include <deque>

#include "agent/daemon/site_routing.h"
#include "agent/daemon/uplink.h"
#include "agent/site_controller.h"

namespace stackbond {

// What the agent has told its listener.
struct SessionStatus {
  std::vector<IpPrefix> addresses;
  LanRoute lan_route = LanRoute::blocked;
  OutageRecord outage_record;
  ServerId owner_id{};
  // The latest refusal since the latest accepted join.
  std::optional<RefusalReason> refusal;
  // By channel: the refusal that has ended its latest join, and why it does not work.
  std::array<std::optional<RefusalReason>, max_channel_count> channel_refusals;
  std::array<UplinkFailure, max_channel_count> channel_failures;
  uint64_t delivered_packet_count = 0;
  uint64_t lost_packet_count = 0;
};

// Updates `session.channel_failures`, and returns them as a channel report. A failure lasts until the channel is up, so
// a new owner does not clear it.
Bytes assess_channels(const AgentConfig& config, const Agent& agent, const std::deque<Uplink>& uplinks, TimePoint now,
                      SessionStatus& session);

// Returns the JSON object of `stackbond-agent status`.
std::string format_agent_status(const SiteController& controller, const Agent& agent, const SessionStatus& session,
                                const std::deque<Uplink>& uplinks);

}  // namespace stackbond
