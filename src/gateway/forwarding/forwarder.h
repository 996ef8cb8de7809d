#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/token_bucket.h"
#include "base/write_coalescer.h"
#include "gateway/counters/replicator.h"
#include "gateway/forwarding/downstream_sender.h"
#include "gateway/forwarding/packet_capture.h"
#include "gateway/forwarding/upstream_writer.h"
#include "gateway/forwarding/work_budget.h"
#include "gateway/forwarding/write_bounds.h"
#include "gateway/peer/flow_history.h"

namespace stackbond {

// The packet path of one gateway thread. It terminates the trunks, each of which serves all shards of the thread, and
// carries the packets of each bundle between the core and the owner that the shard's EpochFence has admitted.
//
// Every function that takes a `shard_id` creates that shard, closed and empty, if it is new.
class Forwarder {
 public:
  using PacketHandler = std::function<void(BundleId, ByteView)>;
  using DiversionHandler = std::function<void(BundleId, ByteView, TimePoint arrival_time)>;

  Forwarder(CorePort& core_port, Counters<GatewayCounter>& counters, PacketCapture& capture, RandomSource& random);
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder();

  // These references stay valid for the life of the forwarder.
  EpochFence& get_fence(ShardId shard_id) { return get_shard(shard_id).fence; }
  Replicator& get_replicator(ShardId shard_id) { return get_shard(shard_id).replicator; }
  // close_shard() clears them.
  WriteBounds& get_write_bounds(ShardId shard_id) { return get_shard(shard_id).write_bounds; }
  // Returns false if the shard's WriteBounds do not expect `report`.
  bool apply_position_report(const standby::PositionReport& report);
  // `prepare_claim` runs before each claim meets the fence, and may apply the bundle's ledger record. It returns false
  // to refuse the claim.
  void set_claim_hook(std::function<bool(const trunk::Claim&)> prepare_claim) {
    prepare_claim_ = std::move(prepare_claim);
  }

  void set_path_reader(std::function<StreamPathState(StreamId)> read_path_state) {
    read_path_state_ = std::move(read_path_state);
  }

  // Starts to accept the shard's signals and claims. For a short time, a packet whose owner has not yet claimed its
  // bundle waits for that claim.
  void open_shard(ShardId shard_id, TimePoint now);
  // Ends every term of the shard and settles its counters. The fence keeps its bundles.
  void close_shard(ShardId shard_id);
  // Ends the terms of an open shard. Their owners attach again when it has a lease.
  void close_terms(ShardId shard_id) { detach_owners(get_shard(shard_id), std::nullopt, trunk::SignalKind::close); }
  // Returns whether the shard has unconfirmed writes that close_shard() would not cancel.
  [[nodiscard]] bool may_have_waiting_writes(ShardId shard_id) const {
    return path_.is_usable() && upstream_.has_unsettled_entry(shard_id);
  }
  // From `deadline` on, nothing of the shard reaches the core, and its records wait for a later deadline.
  void set_lease_deadline(ShardId shard_id, TimePoint deadline) { get_shard(shard_id).lease_deadline = deadline; }
  // Gives the shard's packets from the core to `handle_packet`, counted as read. An empty function ends that.
  void divert_packets(ShardId shard_id, DiversionHandler handle_packet) {
    get_shard(shard_id).divert_packet = std::move(handle_packet);
  }

  // A handover at the holder, in the order of the calls. The replica is exact after finish_suspension().
  // The owners that have not suspended after `timeout` lose their terms. is_suspended() then waits only for the probes
  // that are on their way, and not for a broken path.
  void suspend_shard(ShardId shard_id, TimePoint now, Duration timeout);
  [[nodiscard]] bool is_suspended(ShardId shard_id);
  standby::Handover finish_suspension(ShardId shard_id);
  // Takes the shard's queued packets, sends the suspended owners to the next holder, and closes the shard.
  void detach_shard(ShardId shard_id, const PacketHandler& handle_packet);
  // At the successor.
  void import_handover(ShardId shard_id, const standby::Handover& handover, TimePoint now);
  // Ignores an owner without terms, which may have stopped since its suspension.
  [[nodiscard]] bool has_unresumed_trunk(ShardId shard_id);

  // `stream` stays valid until remove_trunk(). Returns false if the trunk must be closed.
  bool handle_trunk_message(StreamId stream_id, SecureStream& stream, ByteView message, TimePoint now);
  // Ignores a `stream_id` that is no trunk.
  void remove_trunk(StreamId stream_id);
  // `packets` are IP packets from the core. The memory of the next batch, `next_ranges`, loads while they are copied.
  void handle_core_packets(std::span<const ByteView> packets, std::span<const ByteView> next_ranges = {});
  // Handles packets that were diverted earlier, here or at another gateway, and does not divert them again.
  void forward_packets(std::span<const ByteView> packets);
  // Returns whether packets wait for the window of a trunk.
  [[nodiscard]] bool has_full_trunk() const;
  // Counts them as queue drops, also for a closed shard.
  void count_core_drops(const CoreDrops& drops);
  // Writes to the core and to the trunks. Call it after the functions above.
  TimePoint poll(TimePoint now);

  // Returns whether the latest poll has left records that the next one can handle.
  [[nodiscard]] bool has_backlog() const { return has_write_backlog_ || has_replay_backlog_; }
  // Applies this thread's FairShare at the core port, and tells the owners.
  void update_fair_share(Duration busy_time, size_t core_backlog_size, TimePoint now);
  // Returns how many packets the next iteration may read from the core.
  [[nodiscard]] size_t get_read_budget() const { return budget_.get_downstream_count(); }
  [[nodiscard]] bool is_limiting() const { return overload_.is_limiting(); }

  PathMonitor& get_path_monitor() { return path_; }
  // It has the packets from the core that were not diverted.
  FlowHistory& get_flow_history() { return flow_history_; }
  [[nodiscard]] TimePoint get_last_trunk_message_time() const { return last_trunk_message_time_; }
  [[nodiscard]] size_t get_trunk_count() const { return trunks_.size(); }
  // An owner sends a heartbeat only after the previous one was answered, so a trunk that is slow in either direction
  // has an old one. Returns the number of trunks whose latest heartbeat arrived before `time`.
  [[nodiscard]] size_t count_trunks_silent_since(TimePoint time) const;
  // Every owner has received what was sent to it before the result, which may be no_deadline.
  [[nodiscard]] TimePoint find_unhandled_time() const;
  // Returns when the kernel's drops above a FairShare were last counted. Only the periodic copies have those.
  [[nodiscard]] TimePoint get_share_drop_time() const { return share_drop_time_; }
  // Adds the trunks and the claimed bundles.
  void fill_status(management::GatewayStatus& status) const;

 private:
  // Under a FairShare, a packet that has waited for longer in the core port has entered it above the limit.
  static constexpr Duration max_core_delay = 40ms;

  enum class ShardState : uint8_t { open, closed, suspending };
  enum class AttachmentState : uint8_t { open, suspending, suspended };

  // An owner's use of one shard over its trunk, from its `open` or `resume` signal on.
  struct Attachment {
    trunk::Token token{};
    AttachmentState state = AttachmentState::open;
  };

  // One signal or one record.
  struct DeferredMessage {
    GatewayTrunk* trunk = nullptr;
    Bytes message;
    TimePoint arrival_time;
  };

  // A claim that has passed the fence, and waits until the previous term's upstream packets are settled.
  struct PendingClaim {
    GatewayTrunk* trunk = nullptr;
    trunk::Claim claim;
  };

  struct Shard {
    Shard(ShardId id, Forwarder& forwarder);

    DiversionHandler divert_packet;
    ShardState state = ShardState::closed;
    TimePoint lease_deadline = no_deadline;
    TimePoint open_time = distant_past;
    TimePoint suspension_deadline = no_deadline;
    // When a poll first found the lease expired, or no_deadline.
    TimePoint lease_loss_time = no_deadline;
    // They wait for the lease or the path, or behind such a message.
    std::deque<DeferredMessage> deferred_messages;
    // The `open` and `resume` signals that wait for the shard to open.
    std::map<StreamId, trunk::Signal> waiting_signals;
    std::map<StreamId, Attachment> attachments;
    std::map<BundleId, PendingClaim> pending_claims;
    // After a handover: the bundles and the epochs of each attachment that its owner may resume.
    std::map<trunk::Token, std::vector<std::pair<FencedBundle*, Epoch>>> suspended_terms;
    WriteBounds write_bounds;
    EpochFence fence;
    Replicator replicator{fence};
  };

  // Consecutive records of one bundle in a message.
  struct RecordAccess {
    BundleId bundle_id{};
    bool is_checkpoint = false;

    friend bool operator==(const RecordAccess&, const RecordAccess&) = default;
  };

  // Of one downstream packet.
  struct PacketLookup {
    FencedBundle* const* address_entry = nullptr;
    FencedBundle* bundle = nullptr;
    uint64_t flow_hash = 0;
    bool is_voice = false;
  };

  Shard& get_shard(ShardId shard_id);
  Shard& get_shard(const FencedBundle& bundle) { return *shards_by_id_[to_underlying(bundle.shard_id)]; }
  // Fills `lookups_`.
  void find_bundles(std::span<const ByteView> packets);
  void report_oversized_packet(ByteView packet);
  void forward_packet(Shard& shard, FencedBundle& bundle, ByteView packet, bool is_voice);
  void count_share_drops(FencedBundle& bundle, uint64_t count);
  void poll_lease(Shard& shard);
  void poll_attachments(Shard& shard);
  // Returns whether the thread serves no owner because of its path, so that the sites learn of the outage.
  [[nodiscard]] bool has_lost_core() const {
    return path_.has_failed() && path_failure_time_ <= now_ - timing::resume_limit;
  }
  TimePoint flush_trunks();
  [[nodiscard]] GatewayTrunk* find_trunk(StreamId stream_id) const;

  // forwarder_records.cpp
  void prefetch_record_bundles(const GatewayTrunk& trunk, ByteView message);
  // `is_upstream` marks a packet for the core.
  [[nodiscard]] bool can_handle_message(const Shard& shard, bool is_upstream) const;
  [[nodiscard]] bool can_write(const Shard& shard) const;
  [[nodiscard]] TimePoint get_write_deadline(const Shard& shard) const;
  bool dispatch_records(GatewayTrunk& trunk, ByteView message);
  void dispatch_record(GatewayTrunk& trunk, const trunk::Credit& credit);
  void dispatch_record(GatewayTrunk& trunk, const trunk::Claim& claim);
  void dispatch_record(GatewayTrunk& trunk, const trunk::FinalAccount& record);
  template <typename Record>
  void dispatch_record(GatewayTrunk& trunk, const Record& record);
  // Returns whether an upstream packet of a bundle without a backlog must start one.
  [[nodiscard]] bool needs_turn(const FencedBundle& bundle) const;
  // Returns the bundle if `trunk` holds its current term in `epoch`.
  FencedBundle* find_claimed_bundle(const GatewayTrunk& trunk, BundleId bundle_id, Epoch epoch);
  void handle_late_checkpoint(const trunk::Checkpoint& checkpoint);
  void handle_claim(Shard& shard, GatewayTrunk& trunk, const trunk::Claim& claim);
  void accept_pending_claims(Shard& shard);
  void start_term(Shard& shard, GatewayTrunk& trunk, FencedBundle& bundle, const trunk::Claim& claim);
  void handle_record(FencedBundle& bundle, const trunk::UpstreamPacket& packet);
  void handle_record(FencedBundle& bundle, const trunk::Skip& skip);
  void handle_record(FencedBundle& bundle, const trunk::Checkpoint& checkpoint);
  void handle_record(FencedBundle& bundle, const trunk::Hold& hold);
  void handle_record(FencedBundle& bundle, const trunk::DownstreamPacket& packet);
  void set_packet_rate_limit(FencedBundle& bundle, uint32_t packet_rate);
  void probe_added_prefixes();
  bool accepts_routed_source(ByteView packet, const FencedBundle& bundle);
  void count_sequence_error(FencedBundle& bundle);
  // Tells the owner of the bundle's current epoch that a higher one has replaced it.
  void fence_owner(FencedBundle& bundle);
  void set_trunk(FencedBundle& bundle, GatewayTrunk& trunk);
  void end_term(FencedBundle& bundle);

  // forwarder_overload.cpp
  [[nodiscard]] bool has_earlier_message(const Shard& shard) const {
    return !shard.deferred_messages.empty() && &shard != replayed_shard_;
  }
  [[nodiscard]] bool can_replay_message(const Shard& shard) const;
  void defer_message(Shard& shard, GatewayTrunk& trunk, Bytes message);
  void replay_deferred_messages();
  bool try_admit_late_packet(FencedBundle& bundle, ByteView packet, TimePoint arrival_time);
  void apply_load_report(GatewayTrunk& trunk, const trunk::LoadReport& report);

  // forwarder_backlog.cpp
  RecordBacklog& get_or_create_backlog(FencedBundle& bundle);
  void schedule_backlog(FencedBundle& bundle) {
    backlogs_.schedule_backlog(*bundle.backlog, now_ < bundle.call_end_time);
  }
  void dispatch_record(GatewayTrunk& trunk, const trunk::CallNotice& notice);
  void finish_backlog(Shard& shard, const GatewayTrunk& trunk, const trunk::Claim& claim);
  // Drops the oldest packets beyond the size limit.
  void trim_backlog(FencedBundle& bundle);
  void apply_backlog_record(FencedBundle& bundle, bool drops_packet);
  void drain_backlogs();
  [[nodiscard]] std::vector<GatewayTrunk*> list_trunks_with_backlog(ShardId shard_id) const;

  // forwarder_write_bounds.cpp
  void send_write_bound(const FencedBundle& bundle);
  void dispatch_record(GatewayTrunk& trunk, const trunk::WriteBound& record);

  // forwarder_signals.cpp
  void dispatch_signal(GatewayTrunk& trunk, const trunk::Signal& signal);
  void attach_owner(Shard& shard, GatewayTrunk& trunk, const trunk::Signal& signal);
  void detach_owner(Shard& shard, GatewayTrunk& trunk);
  // Detaches the owners whose attachment has `state`, or all, and sends them `kind`.
  void detach_owners(Shard& shard, std::optional<AttachmentState> state, trunk::SignalKind kind);

  CorePort& core_port_;
  Counters<GatewayCounter>& counters_;
  PacketCapture& capture_;
  std::function<bool(const trunk::Claim&)> prepare_claim_;
  std::function<StreamPathState(StreamId)> read_path_state_ = [](StreamId) { return StreamPathState(); };
  // The time of the latest trunk message or poll.
  TimePoint now_ = distant_past;
  TimePoint last_trunk_message_time_ = distant_past;
  // When a poll first found the path failed, or no_deadline.
  TimePoint path_failure_time_ = no_deadline;
  AddressTable<FencedBundle> addresses_;
  PathMonitor path_;
  UpstreamWriter upstream_;
  DownstreamSender downstream_;
  FlowHistory flow_history_;
  // Each poll visits all, and the cache misses of an array overlap.
  boost::container::flat_map<StreamId, std::unique_ptr<GatewayTrunk>> trunks_;
  WriteCoalescer<StreamId> pending_trunks_{{.write_interval = 250us, .max_delay = 3500us}};
  BacklogRotation backlogs_;
  std::deque<Shard> shards_;
  // Null for an unknown shard.
  std::vector<Shard*> shards_by_id_;
  size_t deferred_bytes_ = 0;
  TokenBucket icmp_budget_{1ms, 100};
  // The shard whose first deferred message is being handled.
  const Shard* replayed_shard_ = nullptr;
  WorkBudget budget_;
  // The upstream packets that need no turn among the backlogs until the next poll.
  size_t direct_write_budget_ = budget_.get_upstream_count();
  bool has_write_backlog_ = false;
  // After a long wait of upstream packets, each large batch waits for the probe of the previous one.
  TimePoint pacing_end_time_ = distant_past;
  TimePoint large_batch_time_ = distant_past;
  bool has_replay_backlog_ = false;
  TimePoint share_drop_time_ = distant_past;
  // Of the oldest packet from the core since update_fair_share().
  TimePoint core_arrival_time_ = no_deadline;
  OverloadController overload_{{.upstream_cost = WorkBudget::upstream_packet_cost}};
  std::pair<uint32_t, Duration> thread_share_{0, CorePort::share_burst_duration};
  // Scratch space for prefetching.
  std::vector<RecordAccess> record_accesses_;
  std::vector<PacketLookup> lookups_;
};

}  // namespace stackbond
