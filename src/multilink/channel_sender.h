#pragma once

#include <bit>

#include "multilink/delay_estimator.h"
#include "multilink/mtu_prober.h"
#include "multilink/rate_controller.h"
#include "multilink/sent_log.h"

namespace stackbond {

// Parity adds at most one datagram to this many.
inline constexpr size_t min_parity_group_count = 10;

// The sending direction of one channel: its measurements, pacing and timeouts.
class ChannelSender {
 public:
  // What the datagrams that leave together have in common. Only a receipt or the time changes it.
  struct Burst {
    TimePoint now;
    double microseconds_per_byte = 0;
    size_t window = 0;
    // The value of RateController::get_max_window().
    size_t max_window = 0;
    // It ends when the pacing reaches this time.
    TimePoint end_time;
  };

  // `return_delay` is the delay of the channels on which the peer sends receipts.
  ChannelSender(SendBuffer& buffer, SentLogListener& listener, const DelayEstimator& return_delay)
      : log_(buffer, listener), return_delay_(return_delay) {}

  // Forgets the datagrams of the previous term and keeps the measurements as assumptions.
  void start_term();
  // Sets what has not been measured yet. A zero value means unknown.
  void assume_path(Duration rtt, PathHint hint);
  [[nodiscard]] PathHint get_hint() const;

  [[nodiscard]] bool has_window(TimePoint now) const {
    return !has_data_in_flight() || log_.get_in_flight_bytes() < get_window(now);
  }
  // Pacing. A burst starts when is_ready() and lasts while can_continue_burst().
  [[nodiscard]] bool is_ready(TimePoint now) const { return next_send_time_ <= now && has_window(now); }
  Burst start_burst(bool carries_slow_start, uint8_t batch_level, TimePoint now);
  // For a datagram that does not wait for the pacing.
  Burst start_control_burst(TimePoint now);
  [[nodiscard]] bool can_continue_burst(const Burst& burst) const;
  // Records whether data waits for this channel. Returns when it may be sent, unless that takes a receipt. A batch that
  // has grown for `added_batch_delay` may take as long to leave, and does not show that the channel is full.
  TimePoint set_waiting(bool is_waiting, TimePoint now, Duration added_batch_delay = {});
  // Returns the longest receipt mode with which the next datagram's receipt is in time for the rate controller.
  ReceiptMode select_receipt_mode(const Burst& burst);

  // Completes `datagram`, records it and returns its number.
  uint64_t add_datagram(const Burst& burst, SentDatagram datagram, std::span<const Piece> pieces);
  // `peer_time` is the time of the receipt according to PeerClock. Returns whether the receipt settles a datagram.
  bool handle_receipt(const ChannelReceipt& receipt, TimePoint peer_time, TimePoint now);
  // A timestamp of the peer took `delay` on this channel.
  void add_reverse_delay(Duration delay, TimePoint now) {
    reverse_delay_.add_sample(delay);
    base_reverse_delay_.add_sample(delay, now);
  }
  // Call it after a silence of the peer, which shows that nothing waits in the channel's reverse queue.
  void forget_reverse_queue();

  // Other channels could easily carry what this one does, so a long queue on it counts as a stall.
  void set_replaceable(bool is_replaceable) { is_replaceable_ = is_replaceable; }
  // See OwnerLoad::is_late.
  void set_owner_late(bool is_late) { is_owner_late_ = is_late; }
  // Returns how much longer the timeouts are, because the owner is late.
  [[nodiscard]] Duration get_lateness_margin() const;
  void set_sparing(bool is_sparing) { controller_.set_sparing(is_sparing); }
  // `cost` is a constant part of get_failure_cost(). It is 0 unless the channel uses TCP.
  void set_transport_cost(Duration cost) {
    transport_cost_ = cost;
    controller_.set_over_tcp(cost > 0ms);
  }
  [[nodiscard]] TimePoint get_deadline() const;
  // Marks the channel as stalled and requests the repair of everything in flight on it.
  void handle_timeout(TimePoint now);
  void end_stall() { is_stalled_ = false; }
  void trim() { log_.trim(); }
  void prefetch_log(size_t settled_count, size_t added_count) const {
    log_.prefetch_records(settled_count, added_count);
  }

  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // Returns whether the latest sample has waited behind traffic that is not the link's.
  [[nodiscard]] bool has_foreign_queue() const { return has_foreign_queue_; }
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  // Returns whether data has waited for the channel within the last seconds.
  [[nodiscard]] bool was_recently_full(TimePoint now) const { return now - waiting_time_ < MinimumFilter::period; }
  [[nodiscard]] bool has_data_in_flight() const { return log_.get_in_flight_bytes() > 0; }
  [[nodiscard]] bool has_delay() const { return forward_delay_.is_known(); }
  // Returns whether a receipt has confirmed a datagram in this term.
  [[nodiscard]] bool is_confirmed() const { return forward_delay_.has_sample(); }
  [[nodiscard]] uint64_t get_next_number() const { return log_.get_next_number(); }
  [[nodiscard]] bool has_sent() const { return log_.get_next_number() > 0; }
  // Returns the one-way delay plus the expected cost of losses and stalls. Only differences are meaningful.
  [[nodiscard]] Duration get_expected_delay(TimePoint now) const;
  // Returns that cost.
  [[nodiscard]] Duration get_failure_cost(TimePoint now) const;
  // Returns whether so many recent datagrams were lost without a queue that over 1% of a call would wait for repairs.
  [[nodiscard]] bool has_random_loss() const { return has_random_loss_; }
  // Returns whether the channel is full and may lose datagrams, and parity would replace one sooner than a repair.
  [[nodiscard]] bool needs_parity(TimePoint now) const;
  // Returns how many bytes the channel sends in so little time that a real-time packet may wait for them.
  [[nodiscard]] size_t get_prompt_size() const;
  // Returns about the length of the stalls of the last minute. A burst of losses is a stall of one round trip.
  [[nodiscard]] Duration get_recent_stall_time(TimePoint now) const;
  // Returns the usual time from sending a datagram to its receipt, excluding the receiver's receipt delay.
  [[nodiscard]] Duration get_feedback_delay(TimePoint now) const;
  // The same without queueing.
  [[nodiscard]] Duration get_base_feedback_delay() const;
  // Returns the round-trip time on this channel alone, or zero if it is unknown.
  [[nodiscard]] Duration get_rtt() const;
  [[nodiscard]] Duration get_probe_timeout() const;
  [[nodiscard]] const DelayEstimator& get_reverse_delay() const { return reverse_delay_; }
  [[nodiscard]] const RateController& get_controller() const { return controller_; }
  [[nodiscard]] MtuProber& get_mtu_prober() { return mtu_prober_; }
  [[nodiscard]] size_t get_max_datagram_size() const { return mtu_prober_.get_max_size(); }
  // Returns whether over a third of the latest datagrams were lost, and not in one or two bursts.
  [[nodiscard]] bool has_heavy_loss() const {
    return loss_history_ != 0 && std::popcount(loss_history_) >= 12 &&
           std::popcount(loss_history_ & ~(loss_history_ >> 1)) >= 3;
  }
  void clear_loss_history() { loss_history_ = 0; }
  [[nodiscard]] uint64_t get_lost_count() const { return lost_count_; }
  [[nodiscard]] double get_loss_fraction() const { return loss_fraction_; }
  // Returns when get_loss_fraction() was last a measurement, or distant_past.
  [[nodiscard]] TimePoint get_loss_time() const {
    return loss_sample_count_ == loss_memory_count ? last_sample_time_ : distant_past;
  }

 private:
  static constexpr uint8_t loss_memory_count = 128;

  [[nodiscard]] size_t get_window(TimePoint now) const;
  [[nodiscard]] Duration get_forward_delay(TimePoint now) const;
  // Falls while the channel is unused.
  [[nodiscard]] double get_recent_loss_fraction(TimePoint now) const;
  [[nodiscard]] Duration get_data_timeout() const;
  void handle_result(const SentDatagram& datagram, bool is_delivered, TimePoint now);
  void handle_arrival(const SentDatagram& datagram, TimePoint arrival_time, TimePoint now);
  void count_random_losses(Duration delay, Duration elapsed, TimePoint now);
  void add_penalty(Duration penalty, TimePoint now);
  [[nodiscard]] Duration get_penalty(TimePoint now) const;

  SentLog log_;
  const DelayEstimator& return_delay_;
  DelayEstimator forward_delay_;
  DelayEstimator reverse_delay_;
  MinimumFilter base_delay_;
  MinimumFilter base_reverse_delay_;
  RateController controller_;
  MtuProber mtu_prober_;
  // The results since the last receipt that had an arrival time.
  DeliverySample sample_;
  TimePoint next_send_time_ = distant_past;
  TimePoint last_sample_time_ = distant_past;
  TimePoint last_immediate_time_ = distant_past;
  TimePoint waiting_start_time_ = distant_past;
  TimePoint waiting_time_ = distant_past;
  TimePoint penalty_time_ = distant_past;
  Duration penalty_{};
  // The value of get_recent_stall_time() at penalty_time_, which is the start of the latest stall.
  Duration stall_time_{};
  // One bit for each of the latest results, which is set for a loss.
  uint32_t loss_history_ = 0;
  // Both decay together.
  float random_loss_count_ = 0;
  float result_count_ = 0;
  Duration transport_cost_{};
  Duration reorder_delay_{};
  // How long the peer had the newest confirmed datagram before it sent the receipt.
  Duration receipt_age_{};
  double loss_fraction_ = 0;
  uint64_t lost_count_ = 0;
  // The results in loss_fraction_ since it last decayed, up to loss_memory_count.
  uint8_t loss_sample_count_ = 0;
  // The losses in sample_, up to a few. An outage is one event.
  uint8_t sample_loss_count_ = 0;
  bool has_random_loss_ = false;
  // The channel has carried data since the end of its latest stall. Otherwise only a probe has suffered from the next.
  bool has_carried_data_ = false;
  // A datagram was lost or late since the latest timeout. Otherwise only the receipts were, on another channel.
  bool is_stall_confirmed_ = false;
  bool is_stalled_ = false;
  bool is_waiting_ = false;
  bool is_replaceable_ = false;
  bool is_owner_late_ = false;
  bool has_foreign_queue_ = false;
  bool is_burst_limited_ = false;
  bool carries_slow_start_ = false;
};

}  // namespace stackbond
