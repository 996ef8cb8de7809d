#pragma once

#include <array>
#include <memory>
#include <optional>

#include "multilink/arrival_log.h"
#include "multilink/channel_sender.h"
#include "multilink/link_options.h"
#include "multilink/parity_group.h"
#include "multilink/path_state.h"

namespace stackbond {

// Everything that one end of a link knows about one channel.
struct Channel {
  Channel(ChannelIndex channel_index, SendBuffer& buffer, SentLogListener& listener, const DelayEstimator& return_delay,
          TimePoint now)
      : index(channel_index), last_receive_time(now), last_send_time(now), sender(buffer, listener, return_delay) {}

  // The agent has the channel open.
  [[nodiscard]] bool is_active() const { return is_open && is_configured; }
  [[nodiscard]] bool is_usable() const { return is_active() && sender.has_delay() && !sender.is_stalled(); }
  // The channel had failed in an earlier term, and no receipt has confirmed it since.
  [[nodiscard]] bool has_inherited_failure() const { return has_failed_before_term && !sender.is_confirmed(); }
  // The channel's work depends on the queue or on other channels.
  [[nodiscard]] bool needs_every_poll() const {
    return sender.is_waiting() || sender.is_stalled() || path.is_probing() || partial;
  }
  // The channel works, and has nothing in flight, to send or to report.
  [[nodiscard]] bool is_quiescent(TimePoint now) const {
    return is_joined && !sender.has_data_in_flight() && !needs_every_poll() && answer_deadline == no_deadline &&
           !needs_answer && !needs_probe && !needs_null_datagram && !arrivals.needs_receipt(/*is_answer=*/true, now);
  }

  // Forgets the datagrams of the previous term, and keeps the measurements as assumptions. If `has_failed`, the channel
  // is stalled until a probe gets through.
  void start_term(bool has_failed, TimePoint now) {
    has_failed_before_term = has_failed || has_inherited_failure();
    sender.start_term();
    if (has_failed_before_term) sender.handle_timeout(now);
    path.restart_port_search(now);
    path.reset();
    arrivals = {};
    partial.reset();
    sent_parity.reset();
    received_parity.reset();
    idle_sample_count = 0;
    is_joined = needs_answer = needs_null_datagram = false;
    answer_deadline = no_deadline;
    last_receive_time = now;
  }

  // The agent has closed the channel. If it opens it again, it stays stalled until a probe gets through.
  void remove_from_settings(TimePoint now) {
    is_configured = false;
    path.reset();
    sender.handle_timeout(now);
  }

  ChannelIndex index;
  ChannelPolicy policy = ChannelPolicy::normal;
  // This end may send on the channel.
  bool is_open = false;
  // The agent has the channel open, as far as this end knows.
  bool is_configured = true;
  // An authentic datagram has arrived on the channel in this term.
  bool is_joined = false;
  bool has_failed_before_term = false;
  // Set by the scheduler: the delay is too far above the fastest channel's to carry the head of the queue.
  bool is_slow = false;
  bool needs_answer = false;
  bool needs_probe = false;
  // A datagram without data is due, to carry the floor or to get a receipt.
  bool needs_null_datagram = false;
  // How many of those have only sampled the delay in this term.
  uint8_t idle_sample_count = 0;
  // Agent: when the oldest probe that no datagram on this channel has followed is overdue.
  TimePoint answer_deadline = no_deadline;
  TimePoint last_receive_time;
  TimePoint last_send_time;
  // The rest of the packet that the channel has begun behind the head of the queue.
  std::optional<Transmission> partial;
  // Each is set only while its direction uses parity.
  std::unique_ptr<ParityGroup> sent_parity;
  std::unique_ptr<ParityGroup> received_parity;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_datagrams = 0;
  ChannelSender sender;
  PathState path;
  ArrivalLog arrivals;
  // The parts of sent_bytes and received_bytes that a usage frame has added.
  uint64_t reported_sent_bytes = 0;
  uint64_t reported_received_bytes = 0;
  // Owner: limits how many receipts are sent with copies.
  TokenBucket receipt_copy_budget{50ms, 8};
};

}  // namespace stackbond
