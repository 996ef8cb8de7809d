#pragma once

// The inside of an Agent. agent.cpp has its sessions and terms, agent_receive.cpp its inputs, and agent_dial.cpp its
// join requests, confirmations and retries.

#include "agent/agent.h"
#include "agent/stall_reporter.h"
#include "base/timing.h"
#include "multilink/agent_link.h"
#include "wire/handshake.h"

namespace stackbond {

// Confirmations try another port after this long without a term.
inline constexpr Duration confirmation_port_timeout = 250ms;
// By then a fast channel has brought the receipt of a geostationary channel's first probe.
inline constexpr Duration first_receipt_timeout = timing::join_limit / 2;

class Agent::Impl {
 public:
  Impl(AgentOptions options, PacketPool& pool, AgentListener& listener, RandomSource& random)
      : options_(std::move(options)),
        pool_(pool),
        listener_(listener),
        random_(random),
        channels_(options_.channel_policies.size()) {}

  void enqueue_packet(ByteView packet, TimePoint now);
  bool handle_datagram(ChannelIndex index, ByteView datagram, TimePoint now);
  void set_channel_available(ChannelIndex index, bool is_available, TimePoint now);
  void set_channel_transport(ChannelIndex index, ChannelTransport transport, TimePoint now);
  void change_keys(const KeyPair& keys);
  void set_channel_policies(const std::vector<ChannelPolicy>& policies, TimePoint now);
  void set_link_options(const LinkOptions& options, TimePoint now);
  void set_rationed_rate(uint32_t bytes_per_second);
  void send_status(Bytes document) {
    if (get_term()) session_->link.send_document(std::move(document));
  }
  [[nodiscard]] bool is_status_confirmed() const { return get_term() && !session_->link.has_unconfirmed_document(); }
  void set_uncounted_packets(const UncountedPackets& packets) { uncounted_packets_ = packets; }
  UncountedPackets finish_counting() { return session_ ? session_->link.finish_session() : uncounted_packets_; }
  TimePoint poll(TimePoint now);
  void prefetch_state(LinkAccess access, int level) const;
  [[nodiscard]] std::optional<Term> get_term() const { return session_ ? session_->term : std::nullopt; }

  [[nodiscard]] bool is_settled() const { return !session_ || session_->link.is_settled(); }
  [[nodiscard]] OwnerContact get_owner_contact() const;
  [[nodiscard]] TimePoint get_last_refusal_time() const { return last_refusal_time_; }
  [[nodiscard]] ChannelStatus get_channel_status(ChannelIndex index) const;
  [[nodiscard]] const Counters<DropReason>& get_drop_counters() const { return drops_; }

 private:
  enum class JoinState : uint8_t { unavailable, waiting, joining, joined };

  struct Channel {
    JoinState state = JoinState::waiting;
    ChannelTransport transport = ChannelTransport::udp;
    // Waiting: when the next join starts. Otherwise: when the next request or confirmation is due.
    TimePoint next_send_time = distant_past;
    TimePoint join_start_time;
    // For a join whose first probe of this term has no receipt in time.
    TimePoint next_probe_time = no_deadline;
    // When a channel without an acceptance moves to a new source port, and thereby to another server.
    TimePoint port_deadline = no_deadline;
    // Refusals for `timeout` since the latest acceptance.
    int timeout_count = 0;
    // Refusals of the bundle, for any other reason, since the latest acceptance.
    int refusal_count = 0;
    // Its next or current join is a turn among the channels of a refused bundle.
    bool has_turn = false;
    // The datagram number of the latest channel refusal in this term.
    std::optional<uint32_t> refused_datagram_number;
    // From the latest challenge of a flooded server.
    Cookie cookie{};
  };

  struct Session {
    Session(Impl& agent, const NoiseInitiator& accepted_handshake, TimePoint now)
        : handshake(accepted_handshake),
          start_time(now),
          link(agent.options_.link, agent.pool_, agent.listener_, now) {}

    // Channels that have not joined repeat this request, and each receives `response`.
    NoiseInitiator handshake;
    TimePoint start_time;
    Bytes response;
    SessionKeys keys;
    SubscriberAddresses addresses;
    bool has_lease = true;
    // The keys have changed, and no announcement has answered a request under the new ones.
    bool has_unproven_keys = false;
    // Until then an answer says nothing about the new keys: the owner may not have read them from the ledger yet, and
    // an announcement may answer an earlier request.
    TimePoint key_result_time = distant_past;
    // `handshake` has a key that the ledger may no longer have.
    bool has_former_keys = false;
    // The group has accepted the session's request again, as after the late confirmation of an earlier session.
    bool may_be_discarded = false;
    // A session without a term is pending, and is lost if its owner fails. From this time on the agent asks for it.
    TimePoint pending_rejoin_time;
    std::optional<Term> term;
    // Of the term, or else the server that has accepted the session.
    ServerId owner{};
    StallReporter stall_reporter;
    AgentLink link;
  };

  // agent.cpp
  void start_session(const NoiseResult& result, ByteView message, ServerId owner, const SubscriberAddresses& addresses,
                     TimePoint now);
  void end_session();
  void discard_session();
  void start_term(const Announcement& announcement, TimePoint now);
  void open_channel(ChannelIndex index, TimePoint now);
  TimePoint poll_lease(TimePoint now);
  void set_lease(bool has_lease);
  // Sends one probe on every channel, and returns the link's deadline.
  TimePoint probe_channels(TimePoint now);
  TimePoint poll_link(TimePoint now);

  // agent_receive.cpp
  std::optional<DropReason> dispatch_datagram(ChannelIndex index, const ChannelHeader& header, ByteView datagram,
                                              TimePoint now);
  [[nodiscard]] bool is_own_echo(ByteView reply) const;
  std::optional<DropReason> handle_cookie_challenge(ChannelIndex index, const ChannelHeader& header, ByteView datagram,
                                                    TimePoint now);
  void handle_version_refusal(ChannelIndex index, ByteView datagram, TimePoint now);
  std::optional<DropReason> handle_join_response(ChannelIndex index, const ChannelHeader& header, ByteView datagram,
                                                 TimePoint now);
  std::optional<DropReason> handle_replaced_response(ChannelIndex index, ByteView message, TimePoint now);
  std::optional<DropReason> handle_announcement(ChannelIndex index, ByteView datagram, bool is_in_join_response,
                                                TimePoint now);
  void handle_refusal(ChannelIndex index, const Refusal& refusal, TimePoint now);
  std::optional<DropReason> handle_channel_refusal(const ChannelHeader& header, ByteView datagram, TimePoint now);
  std::optional<DropReason> handle_stall_reply(const ChannelHeader& header, ByteView datagram, TimePoint now);

  // agent_dial.cpp
  void accept_channel(ChannelIndex index, TimePoint now);
  void refuse_channel(ChannelIndex index, const Refusal& refusal, TimePoint now);
  void release_turn(Channel& channel, TimePoint now);
  void renew_ignored_request(const Channel& channel, RefusalReason reason, TimePoint now);
  Duration draw_retry_delay(const Refusal& refusal);
  TimePoint poll_channel(ChannelIndex index, TimePoint now);
  TimePoint poll_late_join(ChannelIndex index, TimePoint now);
  [[nodiscard]] bool has_late_owner() const { return get_term() && session_->link.is_owner_late(); }
  [[nodiscard]] int get_confirmation_backoff_factor(TimePoint now) const;
  TimePoint poll_confirmation_ports(TimePoint now);
  TimePoint poll_confirmation(TimePoint now);
  // Returns the time from which the session counts as without an owner.
  [[nodiscard]] TimePoint get_rejoin_start_time() const;
  TimePoint poll_rejoin(TimePoint now);
  const NoiseInitiator& get_open_handshake();
  void send_join_request(ChannelIndex index, const NoiseInitiator& handshake, bool is_urgent = false,
                         ServerId owner = no_server);
  void send_confirmation(ChannelIndex index);
  void send_datagram(ChannelIndex index, const Bytes& datagram);

  AgentOptions options_;
  PacketPool& pool_;
  AgentListener& listener_;
  RandomSource& random_;
  std::vector<Channel> channels_;
  std::unique_ptr<Session> session_;
  // The request that has no acceptance yet. With a session, it asks to resume that session.
  std::unique_ptr<NoiseInitiator> handshake_;
  // Of the latest session that ended while pending. The answers to its request may be on their way on a slow channel.
  std::unique_ptr<NoiseInitiator> replaced_handshake_;
  TimePoint next_rejoin_time_ = distant_past;
  TimePoint next_confirmation_time_ = distant_past;
  // From this time on, repeated `timeout` refusals replace `handshake_`.
  TimePoint request_renewal_time_ = no_deadline;
  TimePoint confirmation_port_deadline_;
  TimePoint last_refusal_time_ = distant_past;
  // What the next session reports.
  UncountedPackets uncounted_packets_;
  uint32_t rationed_rate_ = 0;
  // The result of the running handle_datagram().
  bool has_answer_ = false;
  Counters<DropReason> drops_;
};

}  // namespace stackbond
