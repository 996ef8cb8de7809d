#pragma once

#include "gateway/shard/shard_state.h"
#include "ledger/scoped_watch.h"

namespace stackbond {

// The standby's end of the connection to a shard's holder. It keeps the replica. After a handover
// it tells the previous holder the result of the commit.
class HolderLink {
 public:
  // Connects to the holder that the shard's record names at `address`.
  HolderLink(ShardState& shard, const SocketAddress& address);

  // Closes a connection that has been silent for too long.
  TimePoint poll();

  // Requires is_abortable(). The caller must never serve the tenure that it has proposed for the handover.
  void abort_handover();
  // Call it once the shard's record names this gateway's tenure.
  void report_commit();

  [[nodiscard]] bool is_abortable() const { return phase_ == Phase::handed_over && !is_closed(); }
  [[nodiscard]] bool is_aborted() const { return phase_ == Phase::aborted; }
  [[nodiscard]] bool is_closed() const { return stream_.is_closed(); }
  [[nodiscard]] bool is_standby_required() const { return is_standby_required_; }
  [[nodiscard]] bool is_handed_over() const { return phase_ != Phase::replicating; }
  // Returns whether the previous holder has left an outage from ShardState::accounted_time on.
  [[nodiscard]] bool has_unlisted_outage() const { return has_unlisted_outage_; }

 private:
  enum class Phase : uint8_t { replicating, handed_over, committed, aborted };

  bool handle_message(ByteView message);
  void handle_record(const standby::Refusal& /*refusal*/) {
    is_refused_ = true;
    shard_.last_refusal_time = shard_.context.now;
  }
  void handle_record(const standby::Heartbeat& heartbeat);
  void handle_record(const standby::BundleState& state) {
    // A shard without a NoticeReader loses its routed prefixes.
    shard_.start_reading_notices();
    shard_.replicator.import_bundle(state);
  }
  void handle_record(const standby::Handover& handover);
  void confirm_revision();
  void set_phase(Phase phase);
  [[nodiscard]] TimePoint get_silence_deadline() const;

  ShardState& shard_;
  Incarnation tenure_;
  OutgoingStream stream_;
  // A read that began after the shard's record had `probed_revision_`. Its answer confirms that revision.
  std::optional<ScopedWatch> ledger_probe_;
  Revision probed_revision_ = 0;
  Revision confirmed_revision_ = 0;
  peer::ClockOffsetRange clock_offset_;
  Phase phase_ = Phase::replicating;
  TimePoint phase_time_;
  bool has_unlisted_outage_ = false;
  bool is_refused_ = false;
  bool is_standby_required_ = false;
};

}  // namespace stackbond
