#pragma once

#include "multilink/data_receiver.h"
#include "multilink/data_sender.h"
#include "multilink/link.h"
#include "multilink/path_manager.h"

namespace stackbond {

// An agent's keepalives, probes, port changes and relay requests.
class AgentPathManager final : public PathManager {
 public:
  AgentPathManager(ChannelSet& channels, DataSender& sender, const DataReceiver& receiver, LinkListener& listener)
      : channels_(channels), sender_(sender), receiver_(receiver), listener_(listener) {}

  void start_term() {
    contact_ = Contact::established;
    stall_start_time_ = no_deadline;
    has_searched_ = false;
  }
  [[nodiscard]] TimePoint get_stall_start_time() const { return stall_start_time_; }
  // The owner asks for a probe on each of `channels`.
  void handle_probe_request(ChannelMask channels);

  void handle_arrival(Channel& channel, const ChannelHeader& header, bool follows_gap, TimePoint now) override;
  void handle_timeout(bool was_stalled, TimePoint now) override;
  void handle_progress(const ChannelHeader& header, TimePoint now) override;
  TimePoint poll(TimePoint now) override;
  void poll_channel(Channel& channel, TimePoint now) override;
  [[nodiscard]] TimePoint get_channel_deadline(const Channel& channel) const override;
  void prepare_control_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint now) override;
  [[nodiscard]] bool is_relayed(const Channel& channel, TimePoint now) const override {
    return channel.path.requests_relay(now);
  }

 private:
  // Any authentic datagram leads back to `established`.
  //   established     The owner was heard recently.
  //   keepalive_sent  The best channel is being probed.
  //   searching       Nothing arrives on any channel, so all of them are probed.
  enum class Contact : uint8_t { established, keepalive_sent, searching };

  [[nodiscard]] bool is_searching() const { return contact_ == Contact::searching; }
  [[nodiscard]] TimePoint get_keepalive_time() const;
  [[nodiscard]] TimePoint get_port_change_time(const Channel& channel) const;
  // Returns the time before which a probe on `channel` is not worth its cost.
  [[nodiscard]] TimePoint get_earliest_probe_time(const Channel& channel, TimePoint now) const;

  ChannelSet& channels_;
  DataSender& sender_;
  const DataReceiver& receiver_;
  LinkListener& listener_;
  Contact contact_ = Contact::established;
  // A search has run since the latest progress.
  bool has_searched_ = false;
  TimePoint stall_start_time_ = no_deadline;
};

}  // namespace stackbond
