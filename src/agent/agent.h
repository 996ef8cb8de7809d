#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/random.h"
#include "crypto/keys.h"
#include "multilink/link.h"
#include "multilink/uncounted_packets.h"

namespace stackbond {

// After request_new_port(), the listener keeps receiving on earlier ports, because answers may be on their way there.
// It returns to one of them if that is the first port to get an answer, so a slow channel tries several servers at
// once.
inline constexpr Duration retired_port_lifetime = 4s;
inline constexpr size_t max_retired_port_count = 31;

struct AgentOptions {
  BundleId bundle_id{};
  KeyPair keys;
  // The public key of the group's identity.
  Key group_public_key{};
  // One element per channel, 1 to max_channel_count.
  std::vector<ChannelPolicy> channel_policies;
  LinkOptions link;
};

// The outputs of an Agent. These functions must not call back into it.
class AgentListener : public LinkListener {
 public:
  // A session was accepted. Upstream sequence numbers restart at 0.
  virtual void handle_session_started(const SubscriberAddresses& addresses) = 0;
  // The addresses must no longer be used.
  virtual void handle_session_ended() = 0;
  // No owner has been heard for address_lease_duration, so the addresses may have become another subscriber's. They
  // must not be used until the lease is renewed or a session starts.
  virtual void handle_lease_expired() {}
  virtual void handle_lease_renewed(const SubscriberAddresses& /*addresses*/) {}
  // Downstream sequence numbers restart at 0.
  virtual void handle_term_started(Term /*term*/, ServerId /*owner*/) {}

  // A join of `channel` starts with its first request and ends with exactly one of the other two calls.
  virtual void handle_join_started(ChannelIndex /*channel*/) {}
  virtual void handle_join_accepted(ChannelIndex /*channel*/) {}
  virtual void handle_join_refused(ChannelIndex /*channel*/, RefusalReason /*reason*/, Duration /*retry_delay*/) {}
  // The session has no service, and the group has said why the bundle gets no other owner. The agent keeps asking.
  virtual void handle_resumption_refused(RefusalReason /*reason*/) {}
  // The group has accepted the keys of change_keys() for the running session.
  virtual void handle_keys_accepted() {}
  // The owner has sent the encoding of SiteSettings.
  virtual void handle_settings(ByteView /*document*/) {}
  // Undoes the latest request_new_port(). The new port still receives, like any earlier one.
  virtual void restore_previous_port(ChannelIndex /*channel*/) {}
};

// What an agent has heard from the owner of its current term.
struct OwnerContact {
  TimePoint last_receive_time = distant_past;
  std::optional<OutagePolicy> outage_policy;
  // The link has no stall, and no changed key waits for the group's answer.
  bool is_working = false;
};

// The protocol logic of a site: it joins, follows the bundle from owner to owner, and carries packets through a link.
// It dials in its first poll().
class Agent {
 public:
  Agent(AgentOptions options, PacketPool& pool, AgentListener& listener, RandomSource& random);
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  ~Agent();

  // Queues an upstream IP packet. Without a session it is dropped, and the next session reports that.
  void enqueue_packet(ByteView packet, TimePoint now);
  // Returns true if the datagram answers one that was sent from the port on which it arrived.
  bool handle_datagram(ChannelIndex channel, ByteView datagram, TimePoint now);
  // Every channel is available at first. An unavailable channel, such as one without an interface, sends nothing.
  void set_channel_available(ChannelIndex channel, bool is_available, TimePoint now);
  // The channel continues from a new socket of `transport`. A probe shows the owner that socket at once.
  void set_channel_transport(ChannelIndex channel, ChannelTransport transport, TimePoint now);
  // Uses `keys` from now on, and proves them to the owner without ending the session.
  void change_keys(const KeyPair& keys);
  // These three apply at once, and to later sessions. A channel beyond the earlier ones is unavailable at first.
  void set_channel_policies(const std::vector<ChannelPolicy>& policies, TimePoint now);
  void set_link_options(const LinkOptions& options, TimePoint now);
  void set_rationed_rate(uint32_t bytes_per_second);
  // Sends the encoding of a SiteStatus to the owner of the current term, if there is one.
  void send_status(Bytes document);
  // Call it before the first poll(), with the result of the previous agent's finish_counting().
  void set_uncounted_packets(const UncountedPackets& packets);
  // Drops the queued packets. It must be the last call.
  UncountedPackets finish_counting();
  TimePoint poll(TimePoint now);
  // For a thread that runs many agents: starts to load one level of the state of this one into the cache.
  void prefetch_state(LinkAccess access, int level) const;
  static constexpr int prefetch_level_count = 2 + link_prefetch_level_count;

  [[nodiscard]] std::optional<Term> get_term() const;
  // Returns whether stopping now would leave no upstream packet undelivered and uncounted.
  [[nodiscard]] bool is_settled() const;
  // Returns whether there is a term, and its owner has every status that was sent in it.
  [[nodiscard]] bool is_status_confirmed() const;
  [[nodiscard]] OwnerContact get_owner_contact() const;
  // Of the latest authentic refusal of the bundle. It shows that a channel reaches the group.
  [[nodiscard]] TimePoint get_last_refusal_time() const;
  [[nodiscard]] ChannelStatus get_channel_status(ChannelIndex channel) const;
  [[nodiscard]] const Counters<DropReason>& get_drop_counters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
