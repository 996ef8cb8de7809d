#pragma once

#include <map>

#include "gateway/shard/outgoing_stream.h"
#include "gateway/shard/shard_record_copy.h"
#include "gateway/shard/standby_records.h"

namespace stackbond {

// Gets every downstream packet of a shard that has reached this gateway into the holder's accounts. It reports drops to
// the holder, and leaves a copy of its counts with the witnesses in case this gateway fails first.
class LossReporter {
 public:
  LossReporter(ShardContext& context, ShardId shard_id) : context_(context), shard_id_(shard_id) {}

  // A packet is *pending* from its arrival until it is dropped or has reached an account.
  void count_pending_packets(BundleId bundle_id, uint64_t count);
  void remove_pending_packets(BundleId bundle_id, uint64_t count);
  void count_dropped_packets(BundleId bundle_id, uint64_t count);
  void clear_pending_counts();

  // Both ends of a handover add its forwarded packets to the totals, from which a holder after a takeover counts them.
  // The previous holder also counts them under a *forwarding source*. Once no more can arrive, the successor counts the
  // excess of those counts over its own as unconfirmed. `tenure` is that of the previous holder.
  void start_forwarding(Incarnation tenure);
  // At the previous holder, for a pending packet.
  void count_sent_packet(BundleId bundle_id);
  // At the successor.
  void count_received_packet(BundleId bundle_id);
  // Unless the counts of the sent packets are confirmed, they are reported like drops.
  void finish_forwarding(bool are_counts_confirmed);
  // At the successor, once the last received packet has reached an account.
  void settle_received_counts(bool has_all_packets);

  // After a takeover has replaced this gateway. Its totals include pending packets that the witnesses may have returned
  // to the new holder, so an empty report follows that of its drops.
  void handle_replacement();
  // At the holder, after an abort. The tenure's next handover then counts under another source.
  void count_aborted_packets();

  // While another gateway holds the shard.
  void send_report(const ShardRecordCopy& record);
  [[nodiscard]] bool has_unreported_drops() const {
    return report_ || !dropped_counts_.empty() || has_unconfirmed_forwarding() || needs_empty_report_;
  }
  // While this gateway holds the shard in `tenure`.
  void apply_dropped_counts(Incarnation tenure);
  void apply_report(const standby::LossReport& report, Incarnation tenure);
  void apply_returned_counts(const witness::Counts& record);
  // For the standby. Returns the sources that have changed since the previous call, or all.
  std::vector<standby::SourceState> export_sources(bool includes_unchanged);
  // For a checkpoint of the bundles from `first_id` to `last_id`.
  [[nodiscard]] std::vector<standby::SourceState> list_recent_sources(BundleId first_id, BundleId last_id) const;
  void import_source(const standby::SourceState& state);
  // In every role.
  void update_witnesses();

 private:
  struct Source {
    TimePoint use_time;
    uint64_t report_number = 0;
    // The `unreported` counts that witnesses have returned.
    uint64_t version = 0;
    std::map<BundleId, uint64_t> counts;
    // Those of the latest report. The source's `unreported` counts include them until it has the answer.
    std::map<BundleId, uint64_t> reported_counts;
    bool is_changed = true;
    TimePoint checkpoint_expiry_time = distant_past;
  };

  static standby::SourceState make_source_header(Incarnation source_id, const Source& source);
  [[nodiscard]] bool has_unconfirmed_forwarding() const { return !is_forwarding_ && !forwarded_counts_.empty(); }
  // Returns the key in `sources_` of a forwarding source that was settled in the current first tenure.
  [[nodiscard]] Incarnation get_settlement_id(Incarnation source_id) const;
  void apply_sent_counts(Incarnation source_id, std::span<const witness::BundleCount> counts);
  void prepare_report(Incarnation tenure);
  Source& get_source(Incarnation source);
  void send_totals(const Replicator::Totals& totals);
  void send_unreported_counts();

  ShardContext& context_;
  ShardId shard_id_;
  Replicator& replicator_ = context_.forwarder.get_replicator(shard_id_);
  absl::flat_hash_map<BundleId, uint64_t> pending_counts_;
  std::map<BundleId, uint64_t> dropped_counts_;
  Incarnation forwarding_source_{};
  // By make_sent_key().
  std::map<BundleId, uint64_t> forwarded_counts_;
  std::map<BundleId, uint64_t> received_counts_;
  // What the previous holder is known to have sent, while more packets can arrive.
  std::vector<witness::BundleCount> awaited_counts_;
  bool is_forwarding_ = false;
  bool needs_empty_report_ = false;
  TimePoint next_report_time_ = distant_past;
  // It stays until the holder has answered.
  std::optional<standby::LossReport> report_;
  std::optional<OutgoingStream> stream_;

  // Rises with each change of the counts above.
  uint64_t version_ = 0;
  // The latest one whose counts were all in the accounts.
  uint64_t applied_version_ = 0;
  // `version_` and the count keepers' at the latest send_unreported_counts().
  std::pair<uint64_t, uint64_t> sent_versions_;
  TimePoint next_send_time_ = distant_past;
  std::map<Incarnation, Source> sources_;
  // The totals at the latest replacement, which each new connection to a count keeper gets until the expiry.
  Replicator::Totals final_totals_;
  TimePoint final_totals_expiry_time_ = distant_past;
  uint64_t final_totals_keeper_version_ = 0;
};

}  // namespace stackbond
