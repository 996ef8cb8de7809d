#pragma once

#include <deque>

#include "agent/daemon/uplink.h"

namespace stackbond {

// What the agent has told its listener.
struct SessionStatus {
  std::vector<IpPrefix> addresses;
  ServerId owner_id{};
  // The latest refusal since the latest accepted join.
  std::optional<RefusalReason> refusal;
  uint64_t delivered_packet_count = 0;
  uint64_t lost_packet_count = 0;
};

// Returns the JSON object of `stackbond-agent status`.
std::string format_agent_status(const AgentConfig& config, const Agent& agent, const SessionStatus& session,
                                const std::deque<Uplink>& uplinks);

}  // namespace stackbond
