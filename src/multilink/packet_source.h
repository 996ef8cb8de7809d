#pragma once

#include "multilink/flow_queue.h"
#include "multilink/preload_budget.h"
#include "multilink/rate_limiter.h"
#include "multilink/send_buffer.h"
#include "wire/frames.h"

namespace stackbond {

class PacketSourceListener {
 public:
  virtual ~PacketSourceListener() = default;
  virtual void handle_packet_numbered(SequenceNumber sequence, ByteView packet) = 0;
  virtual void handle_packet_dropped(ByteView packet) = 0;
};

using PieceList = boost::container::static_vector<Piece, max_data_frame_count>;

// What limits the bytes toward one site. An owner passes it from term to term, so a new session renews nothing.
struct SendBudgets {
  RateLimiter plan{0ms};
  RepairBudget repairs;
  PreloadBudget preloads;
};

// Takes packets from the flow queue, numbers them and turns them and their repairs into data frames.
class PacketSource final : private FlowQueueListener {
 public:
  // The parameters of one round of sending.
  struct Context {
    TimePoint now;
    QueueLimits queue_limits;
    // A packet that was first sent before this time is not repaired again.
    TimePoint abandon_before;
  };

  // No packet has this many bytes ahead of it.
  static constexpr size_t infinite_lead = SIZE_MAX;

  PacketSource(PacketPool& pool, bool retains_packets, PacketSourceListener& listener)
      : account_(pool),
        listener_(listener),
        queue_(account_, *this),
        buffer_(account_, payloads_, retains_packets),
        limits_repairs_(!retains_packets) {}

  void set_window(size_t window) { window_ = window; }
  void set_rate_limit(uint32_t kilobits_per_second) { budgets_.plan.set_rate(kilobits_per_second); }
  [[nodiscard]] SendBudgets& get_budgets() { return budgets_; }
  // Returns what remains if the queue is discarded.
  [[nodiscard]] SendBudgets get_final_budgets() const;
  void inherit_budgets(const SendBudgets& budgets, TimePoint now);
  [[nodiscard]] double get_max_rate() const { return budgets_.plan.get_bytes_per_second(); }
  // Lets the packets continue that the delay floor or the rate limit has held until `now`.
  void release_held_packets(TimePoint now) {
    poll_time_ = now;
    queue_.release_held_flows(now);
    if (rate_release_time_ == no_deadline) return;
    // can_number_packet() looks for calls in the queues of the flows.
    if (now < rate_release_time_) return queue_.distribute_batch();
    rate_release_time_ = no_deadline;
    last_rate_release_time_ = now;
  }
  [[nodiscard]] TimePoint get_release_time() const { return std::min(queue_.get_release_time(), rate_release_time_); }
  // Returns the end of the latest wait for the rate limit, which may be in the future.
  [[nodiscard]] TimePoint get_rate_limited_until() const {
    return rate_release_time_ == no_deadline ? last_rate_release_time_ : rate_release_time_;
  }
  // Makes every retained packet pending and forgets what the previous peer has received.
  void restart();
  void trim();

  [[nodiscard]] bool has_head_data() const { return head_partial_ || buffer_.has_pending() || can_number_packet(); }
  // Returns until when the queued packets should wait for more, so that one system call sends them all.
  [[nodiscard]] TimePoint get_batch_time() const {
    return head_partial_ || buffer_.has_pending() ? distant_past : queue_.get_batch_time();
  }
  // Returns the size of the packets that wait for the channels that are not slow.
  [[nodiscard]] size_t get_backlog_bytes() const { return buffer_.get_pending_bytes() + queue_.get_direct_bytes(); }
  [[nodiscard]] size_t get_queued_bytes() const { return queue_.get_bytes(); }
  [[nodiscard]] size_t get_preloaded_bytes() const { return queue_.get_bytes() - queue_.get_direct_bytes(); }
  [[nodiscard]] bool exceeds_guarantee() const { return account_.exceeds_guarantee(); }
  // Writes repairs and then the packets at the head of the queue. Once `writer` has over `max_fill_size` bytes, it
  // begins no packet of a transfer, which a real-time packet before or behind it would have to wait for.
  void write_head_data(const Context& context, size_t max_fill_size, ByteWriter& writer, PieceList& pieces);

  // Returns whether a packet that may be numbered follows `lead_bytes` of unsent ones.
  [[nodiscard]] bool has_data_ahead(size_t lead_bytes) const;
  // Writes such packets with their numbers, and leaves those before them pending. `partial` is the rest of the
  // channel's previous packet.
  void write_data_ahead(const Context& context, size_t lead_bytes, std::optional<Transmission>& partial,
                        ByteWriter& writer, PieceList& pieces);
  // Returns whether packets that this has left pending are unsent.
  [[nodiscard]] bool has_skipped_packets() const { return buffer_.get_unsent_bytes() > 0 && has_numbered_ahead_; }

  // Returns whether a packet has `lead_bytes` of backlog ahead of it.
  [[nodiscard]] bool has_deep_data(size_t lead_bytes);
  // Writes such packets for a slow channel. `partial` is the rest of its previous packet.
  void write_deep_data(size_t lead_bytes, std::optional<Transmission>& partial, ByteWriter& writer, PieceList& pieces);
  // Gives up the rest of a channel's packet.
  void cancel_transmission(const Transmission& transmission);

  // Makes a copy due for each packet with QueuedPacket::may_be_duplicated that gets its number from now on.
  void set_duplicating(bool is_duplicating) { is_duplicating_ = is_duplicating; }
  [[nodiscard]] bool has_duplicates() const { return !duplicates_.empty(); }
  // Writes the copies that are due, as far as they fit. A lost copy is not repaired.
  void write_duplicates(ByteWriter& writer);
  void discard_duplicates() { duplicates_.discard_front(duplicates_.size()); }

  [[nodiscard]] FlowQueue& get_queue() { return queue_; }
  [[nodiscard]] const FlowQueue& get_queue() const { return queue_; }
  [[nodiscard]] SendBuffer& get_buffer() { return buffer_; }
  [[nodiscard]] const SendBuffer& get_buffer() const { return buffer_; }
  [[nodiscard]] uint64_t get_payload_floor() const { return payloads_.get_floor(); }

 private:
  // Until the first receipt of a term.
  static constexpr size_t initial_window = 512 << 10;
  // Of the rate limit. Bindings must make up for the time in which a fast channel below that rate sends a flow's lead.
  static constexpr Duration plain_burst_duration = 20ms;
  static constexpr Duration late_binding_burst_duration = 150ms;
  // A call does not wait for the rate limit until it is this far ahead. The other flows then wait longer.
  static constexpr Duration max_call_debt = 250ms;

  void handle_packet_dropped(ByteView packet) override { listener_.handle_packet_dropped(packet); }
  void cancel_preload(const PacketDescriptor& packet) override {
    budgets_.preloads.charge_cancellation(packet.size, poll_time_);
    payloads_.remove_packet(packet);
  }
  PayloadStatus get_preload_status(const PacketDescriptor& packet) override { return payloads_.get_status(packet); }

  [[nodiscard]] bool can_number_packet() const {
    if (!queue_.has_ready_packet() || buffer_.is_full(window_)) return false;
    return rate_release_time_ == no_deadline ||
           (budgets_.plan.get_release_time() < poll_time_ + max_call_debt && queue_.has_call_packet());
  }
  // A lost payload is sent like any other packet when it reaches the head of its flow, unless so many are lost that a
  // slow channel repairs them sooner.
  [[nodiscard]] bool has_excess_loss(size_t lead_bytes) {
    return payloads_.get_lost_bytes() > lead_bytes && (!limits_repairs_ || budgets_.repairs.has_credit(poll_time_));
  }
  // Only calls get a number before `time`.
  void hold_packets(TimePoint time, TimePoint now);
  void charge_repair(const Transmission& transmission, TimePoint now);
  // The caller numbers the result, unless it has no data.
  QueuedPacket take_packet(const Context& context);
  std::optional<Transmission> start_head_transmission(const Context& context);
  std::optional<Transmission> start_deep_transmission(size_t lead_bytes);
  template <typename Starter>
  void write_data(std::optional<Transmission>& partial, ByteWriter& writer, PieceList& pieces, Starter start_next);

  PoolAccount account_;
  PacketSourceListener& listener_;
  // When the rate limit allows the next packet, or no_deadline if it does now.
  TimePoint rate_release_time_ = no_deadline;
  // The time of the latest release_held_packets().
  TimePoint poll_time_;
  // The rest of the last packet, which any channel that is not slow may carry.
  std::optional<Transmission> head_partial_;
  FlowQueue queue_;
  PayloadTable payloads_;
  SendBuffer buffer_;
  TimePoint last_rate_release_time_ = distant_past;
  size_t window_ = initial_window;
  bool limits_repairs_;
  bool is_duplicating_ = false;
  bool has_numbered_ahead_ = false;
  RingBuffer<Transmission> duplicates_;
  SendBudgets budgets_;
};

}  // namespace stackbond
