#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/static_vector.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "multilink/batch_timer.h"
#include "multilink/delay_floor.h"
#include "multilink/flow_classifier.h"
#include "multilink/flow_limits.h"
#include "multilink/flow_profile.h"
#include "multilink/link_options.h"
#include "multilink/packet_pool.h"
#include "multilink/queue_manager.h"
#include "multilink/ring_buffer.h"
#include "multilink/send_buffer.h"
#include "multilink/transfer_predictor.h"
#include "multilink/transfer_ration.h"

namespace stackbond {

class FlowQueueListener {
 public:
  virtual ~FlowQueueListener() = default;
  virtual void handle_packet_dropped(ByteView packet) = 0;
  // A preloaded packet is about to be dropped or was modified, so the peer's copy must not be used.
  virtual void cancel_preload(const PacketDescriptor& packet) = 0;
  virtual PayloadStatus get_preload_status(const PacketDescriptor& packet) = 0;
};

// The packets that have no sequence number yet. Flows with priority go first, up to two thirds of the bytes, and
// in the order of their ranks. The other flows are served by deficit round robin, and one that was empty goes first, as
// in RFC 8290. Packets that leave in one burst need no such order. While no flow has a backlog they therefore wait in
// one batch, in the order of their arrival.
class FlowQueue {
 public:
  FlowQueue(PoolAccount& account, FlowQueueListener& listener) : account_(account), listener_(listener) {}
  FlowQueue(const FlowQueue&) = delete;
  FlowQueue& operator=(const FlowQueue&) = delete;
  ~FlowQueue();

  void set_options(const LinkOptions& options);

  // See BatchTimer.
  void set_batch_level(uint8_t level) { batch_timer_.set_level(level); }
  [[nodiscard]] uint8_t get_batch_level(TimePoint now) const { return batch_timer_.get_level(now); }
  [[nodiscard]] Duration get_added_batch_delay(TimePoint now) const { return batch_timer_.get_added_delay(now); }

  // If memory is short, drops packets of the longest flow or `packet` itself.
  void enqueue(ByteView packet, TimePoint now);
  // The result has no data if no packet is ready. Otherwise the caller releases it.
  QueuedPacket dequeue(const QueueLimits& limits, TimePoint now);
  // Counts `size` bytes against the share of the flows without priority.
  void charge_transfers(size_t size);
  // These two concern the flows of voice that have priority, and ignore the batch. The second requires the first.
  [[nodiscard]] bool has_call_packet() const { return find_call_flow().has_value(); }
  QueuedPacket dequeue_call_packet(const QueueLimits& limits, TimePoint now) {
    return pop_managed_packet(flows_[*find_call_flow()], limits, now);
  }
  // Moves the batch to the queues of its flows. Call it when the channels have not taken all of it.
  void distribute_batch();
  // Marks and returns a packet that stays queued behind at least `lead_bytes` of packets that are not preloaded.
  QueuedPacket* preload_packet(size_t lead_bytes);
  // Clears the mark of every preloaded packet, because the peer that had the payloads is gone.
  void reset_preloads();
  // Of the packets that were dropped after the peer had been sent their payload.
  [[nodiscard]] uint64_t get_dropped_preload_bytes() const { return dropped_preload_bytes_; }
  // Sets the lead of the slowest channel.
  void set_max_lead(size_t lead_bytes) { max_lead_bytes_ = lead_bytes; }
  [[nodiscard]] bool can_preload(size_t lead_bytes) { return find_preload_flow(lead_bytes) != nullptr; }

  // See TransferRation for `rationed_rate`.
  void set_flow_limits(const FlowLimits& limits, std::optional<uint32_t> rationed_rate = std::nullopt);
  // Returns whether data of TCP or QUIC has arrived since the last maintenance, or a large transfer is expected.
  [[nodiscard]] bool needs_delay_floor_limits() const {
    return !predictor_.empty() || std::ranges::any_of(flows_, [](const Flow& flow) { return flow.recent_bytes > 0; });
  }
  // The limits apply to the next maintenance.
  void set_delay_floor_limits(const DelayFloorLimits& limits) {
    floor_limits_ = std::make_unique<DelayFloorLimits>(limits);
  }
  // Lets the flows continue whose first packet has reached the delay floor.
  void release_held_flows(TimePoint now);
  [[nodiscard]] TimePoint get_release_time() const { return release_time_; }

  // Starts to load what enqueue() needs.
  void prefetch_flows() const;
  // Returns the end of the fields that a link without a backlog needs.
  [[nodiscard]] const void* get_batch_state_end() const { return &release_time_ + 1; }
  // Starts to load what dequeue() needs first. `level` is 0 to 2, and only a backlog needs the last.
  void prefetch_packets(int level) const;

  void drop_older_than(TimePoint time);
  // Empties the queue without a drop, flow by flow.
  void extract_packets(const std::function<void(ByteView, TimePoint)>& handle_packet);
  // Measures the flows and forgets unused ones. Call it about once per second.
  void run_maintenance(TimePoint now);

  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] bool has_backlog() const { return backlogged_flow_count_ > 0; }
  // Returns whether a flow that is not held has a packet.
  [[nodiscard]] bool has_ready_packet() const {
    return !batch_.empty() || (!empty() && backlogged_flow_count_ > held_flows_.size());
  }
  // Returns whether the flows have a backlog, and none with priority is next.
  [[nodiscard]] bool is_transfer_next() const {
    return batch_.empty() && (priority_flows_.empty() || priority_credit_ <= 0);
  }
  [[nodiscard]] TimePoint get_batch_time() const { return empty() ? distant_past : batch_timer_.get_batch_time(); }
  // Returns how long a packet that joins a backlog may go without a poll. The channels are busy, and wake the link.
  [[nodiscard]] Duration get_backlog_delay(TimePoint now) const {
    return backlogged_flow_count_ > 0 ? batch_timer_.get_delay(BatchTimer::PacketKind::urgent, now) : Duration::zero();
  }
  [[nodiscard]] size_t get_bytes() const { return bytes_; }
  // Returns whether the latest packet is among the first of a responsive flow.
  [[nodiscard]] bool is_in_slow_start() const { return is_in_slow_start_; }
  // Returns the bytes per second of the real-time flows together.
  [[nodiscard]] uint64_t get_real_time_rate() const { return real_time_rate_ + presumed_rate_; }
  // Returns the longest backlog since the last call of a flow that is neither TCP nor QUIC, without preloaded packets.
  size_t take_unresponsive_backlog() { return std::exchange(unresponsive_backlog_, 0); }
  // Such a tunnel counts until the second maintenance after its latest packet.
  [[nodiscard]] bool has_tunneled_call() const { return tunneled_call_memory_ > 0; }
  // Returns whether a packet with QueuedPacket::is_timed waits.
  [[nodiscard]] bool has_timed_packet() const { return timed_packet_count_ > 0; }
  // Returns the size of the packets that are not preloaded.
  [[nodiscard]] size_t get_direct_bytes() const { return direct_bytes_; }

 private:
  using FlowIndex = uint16_t;

  static constexpr uint32_t no_flow_key = 0;
  static constexpr uint32_t unmatched_fragment_key = UINT32_MAX;
  // Covers an IP datagram of 64 KiB.
  static constexpr uint8_t max_urgent_fragment_count = 64;
  static constexpr FlowIndex first_key_count = 8;
  // A payload's first line is loaded this many packets ahead, because its address translation misses the caches too.
  static constexpr size_t payload_prefetch_distance = 6;

  // A packet that joins the batch needs only the fields before `delay_floor`.
  struct alignas(cache_line_size) Flow {
    FlowProfile profile;
    // The data of TCP or QUIC since the last maintenance.
    uint32_t recent_bytes = 0;
    uint32_t address_hash = 0;
    // Set while the flow is a large part of a high responsive load, or is held from its handshake on.
    std::unique_ptr<DelayFloor> delay_floor;
    RingBuffer<QueuedPacket> packets;
    size_t bytes = 0;
    size_t direct_bytes = 0;
    // Where the search for a packet to preload continues.
    uint32_t preload_index = 0;
    uint32_t direct_bytes_before_preload_index = 0;
    int32_t deficit = 0;
    uint32_t key = no_flow_key;
    // The flow is in priority_flows_, new_flows_, old_flows_ or held_flows_.
    bool is_scheduled = false;
    QueueManager manager;
    TimePoint start_time;
  };
  static_assert(sizeof(FlowProfile) + 2 * sizeof(uint32_t) <= cache_line_size);

  [[nodiscard]] bool has_priority(const Flow& flow) const {
    return discipline_ == QueueDiscipline::fair && flow.profile.has_priority();
  }
  static uint32_t get_flow_key(const FlowIdentity& identity);
  void update_discipline();
  // Moves all packets to the only flow of QueueDiscipline::fifo, in the order of their arrival.
  void merge_flows();
  FlowIndex get_flow_index(uint32_t key);
  // Returns null if no flow has `key`.
  [[nodiscard]] const Flow* find_flow(uint32_t key) const;
  [[nodiscard]] std::optional<FlowIndex> find_call_flow() const;
  FlowIndex add_flow(uint32_t key);
  void start_flow(Flow& flow, const FlowIdentity& identity, ByteView packet, TimePoint now);
  // Puts the flow into priority_flows_, or else at the end of `list`.
  void schedule_flow(FlowIndex index, RingBuffer<FlowIndex>& list);
  void remove_flow(FlowIndex index);
  // Returns the value of QueuedPacket::is_timed.
  bool classify_arrival(Flow& flow, const FlowIdentity& identity, ByteView packet, TimePoint now);
  void update_presumed_rate(const FlowProfile& profile, TimePoint now);
  // The caller fills the result.
  QueuedPacket& append_to_flow(FlowIndex index, size_t size);
  QueuedPacket dequeue_from_flows(const QueueLimits& limits, TimePoint now);
  QueuedPacket dequeue_urgent_fragment();
  QueuedPacket dequeue_by_priority(const QueueLimits& limits, TimePoint now);
  QueuedPacket dequeue_by_deficit(const QueueLimits& limits, TimePoint now);
  void update_delay_floors(TimePoint now);
  [[nodiscard]] TimePoint get_release_time(const Flow& flow, TimePoint now) const;
  void hold_flow(FlowIndex index, TimePoint now);
  PacketDescriptor store_after_drops(ByteView packet, const Flow& flow);
  Flow* find_longest_flow();
  Flow* find_preload_flow(size_t lead_bytes);
  [[nodiscard]] size_t get_flow_lead(size_t lead_bytes) const;
  QueuedPacket pop_managed_packet(Flow& flow, const QueueLimits& limits, TimePoint now);
  static void prefetch_first_payloads(const RingBuffer<QueuedPacket>& packets, size_t whole_count);
  QueuedPacket pop_packet(Flow& flow);
  QueuedPacket pop_packet(RingBuffer<QueuedPacket>& packets);
  void drop_expired_packet(Flow& flow);
  void drop_packet(const QueuedPacket& packet);

  PoolAccount& account_;
  // It is empty while a flow has a backlog.
  RingBuffer<QueuedPacket> batch_;
  size_t bytes_ = 0;
  uint64_t dropped_preload_bytes_ = 0;
  size_t direct_bytes_ = 0;
  uint32_t backlogged_flow_count_ = 0;
  uint32_t timed_packet_count_ = 0;
  QueueDiscipline discipline_ = QueueDiscipline::fair;
  bool is_in_slow_start_ = false;
  // A flow may have a delay floor.
  bool has_delay_floor_ = false;
  uint8_t tunneled_call_memory_ = 0;
  // This many further fragments of unknown flows may go first until the next maintenance.
  uint8_t urgent_fragment_budget_ = max_urgent_fragment_count;
  // FlowProfile::get_presumed_rate() of the latest flow that has begun beside a backlog, until presumed_end_time_.
  uint32_t presumed_rate_ = 0;
  uint64_t real_time_rate_ = 0;
  FlowLimits flow_limits_;
  TransferRation ration_;
  BatchTimer batch_timer_;
  // The keys of the first flows. Only the others are in flow_indexes_.
  std::array<uint32_t, first_key_count> first_keys_{};
  std::vector<Flow> flows_;
  TimePoint release_time_ = no_deadline;

  // Only a backlog, a new flow or the maintenance needs the remaining fields.
  FlowQueueListener& listener_;
  absl::flat_hash_map<uint32_t, FlowIndex> flow_indexes_;
  // In descending order, so that the first flows are reused first.
  std::vector<FlowIndex> free_flows_;
  // By FlowProfile::get_rank(). A flow that does not fit waits like a transfer.
  boost::container::static_vector<FlowIndex, 64> priority_flows_;
  RingBuffer<FlowIndex> new_flows_;
  RingBuffer<FlowIndex> old_flows_;
  RingBuffer<FlowIndex> held_flows_;
  TimePoint maintenance_time_ = distant_past;
  TimePoint presumed_end_time_;
  std::unique_ptr<DelayFloorLimits> floor_limits_;
  TransferPredictor predictor_;
  // The queueing delay at which a transfer reaches all channels.
  Duration large_transfer_delay_{};
  size_t max_lead_bytes_ = 0;
  size_t unresponsive_backlog_ = 0;
  // Where the searches over flows_ continue.
  size_t search_position_ = 0;
  // Flows with priority go first while this is positive. They spend it, and the other flows' packets restore it.
  int32_t priority_credit_ = 1;
  uint32_t priority_packet_count_ = 0;
  // There are so many flows that new ones share keys. That ends only with an empty queue, so no flow waits in two
  // queues.
  bool folds_keys_ = false;
  QueueDiscipline requested_discipline_ = QueueDiscipline::fair;
  FlowClassifier classifier_{1};
  // This many fragments of unknown flows go first.
  uint32_t urgent_fragment_count_ = 0;
};

}  // namespace stackbond
