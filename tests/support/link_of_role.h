#pragma once

#include <optional>

#include "multilink/agent_link.h"
#include "multilink/owner_link.h"

namespace stackbond {

enum class LinkRole { agent, owner };

// An AgentLink or an OwnerLink in its first term, for the tests that apply to both.
class LinkOfRole {
 public:
  LinkOfRole(LinkRole role, const TermParameters& parameters, PacketPool& pool, LinkListener& listener, TimePoint now) {
    if (role == LinkRole::owner) {
      owner.emplace(LinkOptions(), parameters, pool, listener, now);
    } else {
      agent.emplace(LinkOptions(), pool, listener, now).start_term(parameters, now);
    }
  }

  Connection* operator->() { return owner ? static_cast<Connection*>(&*owner) : &*agent; }

  void open_channel(ChannelIndex channel, TimePoint now) {
    owner ? owner->open_channel(channel, now) : agent->open_channel(channel, ChannelPolicy::normal, now);
  }

  std::optional<AgentLink> agent;
  std::optional<OwnerLink> owner;
};

}  // namespace stackbond
