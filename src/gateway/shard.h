#pragma once

#include <memory>

#include "gateway/account_store.h"
#include "gateway/address_quarantine.h"
#include "gateway/epoch_reader.h"
#include "gateway/holder_link.h"
#include "gateway/standby_link.h"

namespace stackbond {

// One gateway's part in one shard: holder, standby or neither. The shard's ledger record names the holder and the
// standby. A *tenure* is one period as the holder, named by a random number in that record.
//
// At most one gateway writes the shard's packets to the core. The holder writes only under a lease from the standby
// that the record names, and that standby replaces the record only after the lease has ended. A holder without a
// standby needs no lease, and only a new process of the same gateway replaces it.
class Shard {
 public:
  // The store must run no callback after the destruction of this object.
  Shard(ShardContext& context, GatewayId shard_id);

  // Takes effect in the next poll().
  void apply_record(const KeyValue& entry);

  // Returns false if the stream should be closed.
  bool handle_standby_message(StreamId stream_id, ByteView message);
  void handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer);
  // Returns false if `stream_id` is not this shard's connection to its holder.
  bool handle_holder_data(StreamId stream_id, ByteView data);
  void handle_holder_closed(StreamId stream_id);
  // For a standby's connection.
  void handle_stream_closed(StreamId stream_id);

  // The kernel has dropped up to `count` packets, which may have been this shard's.
  void add_core_port_drops(uint64_t count);
  TimePoint poll();

  // Returns the fence while this gateway serves the shard, or null.
  [[nodiscard]] const EpochFence* find_fence() const { return is_serving() ? &fence_ : nullptr; }
  [[nodiscard]] bool is_held() const { return role_ == Role::loading || is_serving(); }
  // Returns whether this gateway should announce the shard's prefixes.
  [[nodiscard]] bool is_routed_here() const;
  // Returns false while this gateway has to serve the shard and does not yet.
  [[nodiscard]] bool is_ready() const;
  // Returns whether this gateway has no part in the shard.
  [[nodiscard]] bool is_idle() const;
  // Returns whether the shard is idle, or has no other gateway to go to.
  [[nodiscard]] bool is_drained() const;
  // Returns whether the shard's traffic depends on this process until the other gateway has a ledger quorum.
  [[nodiscard]] bool is_blocked_by_ledger() const;
  // Returns whether the ledger has the accounts, or cannot take them.
  [[nodiscard]] bool is_saved() const;
  void add_status(management::GatewayStatus& status) const;

 private:
  // loading     The record names this tenure, and the fence waits for the ledger's epochs.
  // suspending  The trunks are being suspended for a handover.
  // forwarding  The standby has the shard, and the core may still send its packets here.
  enum class Role : uint8_t { idle, loading, serving, suspending, forwarding };

  [[nodiscard]] bool is_serving() const { return role_ == Role::serving || role_ == Role::suspending; }
  // The core can learn of a takeover before this gateway does.
  [[nodiscard]] bool is_acquiring() const {
    // A commit can outlast the tenure that began it.
    const bool is_proposing = proposed_record_ && tenure_ != Incarnation{};
    return role_ == Role::idle && (is_proposing || Incarnation{record_.tenure()} == tenure_);
  }
  [[nodiscard]] GatewayId get_self_id() const { return context_.options.gateway_id; }
  [[nodiscard]] GatewayId get_holder_id() const { return static_cast<GatewayId>(record_.holder_id()); }
  [[nodiscard]] GatewayId get_standby_id() const { return static_cast<GatewayId>(record_.standby_id()); }
  void set_role(Role role);
  void set_record(const KeyValue& entry);
  void commit_record(const ledger::ShardRecord& record, std::vector<Transaction::Write> writes = {});
  void follow_record();
  // Tells the forwarder where the packets go in the current role, and until when it may write.
  void update_forwarder();
  void divert_core_packet(BundleId bundle_id, ByteView packet);
  void reset_fence();

  // shard_acquisition.cpp
  TimePoint poll_idle();
  TimePoint poll_standby();
  [[nodiscard]] TimePoint get_offer_time() const;
  [[nodiscard]] TimePoint get_takeover_time() const;
  void close_holder_link();
  void acquire_shard();
  void start_tenure();
  void load_accounts();
  void prepare_takeover();
  void load_epochs();
  void apply_bundle_records(const WatchUpdate& update);
  void cancel_watch(std::optional<WatchId>& watch_id);

  // shard_tenure.cpp
  TimePoint poll_tenure();
  [[nodiscard]] TimePoint get_lease_deadline() const;
  TimePoint release_queued_packets();
  void update_standby();
  [[nodiscard]] bool has_responsive_standby() const;
  [[nodiscard]] bool has_working_standby() const;
  [[nodiscard]] bool is_isolated() const;
  // Returns whether a handover should start now.
  bool prepare_handover();
  void hand_over();
  TimePoint poll_forwarding();
  void close_standby_link();
  void end_tenure();

  ShardContext& context_;
  GatewayId id_;
  ledger::ShardRecord record_;
  Revision revision_ = 0;
  // The record of the commit in progress.
  std::optional<ledger::ShardRecord> proposed_record_;
  // The revision at which poll() last ran, and when it first ran with it.
  std::optional<Revision> followed_revision_;
  TimePoint record_time_;
  Role role_ = Role::idle;
  TimePoint role_time_ = distant_past;
  // The current or proposed tenure of this gateway, or 0.
  Incarnation tenure_{};

  // The tenure that this gateway's latest acquisition replaces.
  Incarnation previous_tenure_{};
  // While the role is idle, this is a replica of `fence_tenure_`.
  EpochFence& fence_;
  Replicator& replicator_;
  Incarnation fence_tenure_{};
  bool is_fence_complete_ = false;
  std::optional<DeposedTenure> deposed_;
  // The kernel's drops before the shard is served. Loading the accounts replaces the fence.
  uint64_t early_drop_count_ = 0;
  AccountStore accounts_;
  AddressQuarantine quarantine_;
  // A watch that is cancelled after its snapshot.
  std::optional<WatchId> account_watch_id_;
  std::optional<EpochReader> epoch_reader_;
  std::optional<WatchId> notice_watch_id_;
  // They apply after the epochs, whose snapshot may be older.
  std::vector<WatchUpdate> early_notices_;
  // The fence has the epochs of a revision at which the previous holder had stopped.
  bool has_epochs_ = false;

  std::optional<StandbyLink> standby_link_;
  TimePoint lease_start_ = distant_past;
  TimePoint probe_time_ = distant_past;

  std::optional<HolderLink> holder_link_;
  TimePoint next_offer_time_ = distant_past;
  // An earlier process of this gateway may have granted a lease just before this one started.
  TimePoint last_grant_time_ = no_deadline;
};

}  // namespace stackbond
