#pragma once

#include <map>

#include "accounting/account.h"
#include "base/prefetch.h"
#include "wire/trunk.h"

namespace stackbond {

// Names the rows that this gateway thread writes in one shard.
struct CounterWriter {
  Generation generation{1};
  RowKey key{.process = Incarnation{1}};
  // When each process, also this one, was last seen to move packets between gateways. The ShardCounters expire them.
  std::map<Incarnation, TimePoint> activity_times;

  [[nodiscard]] AccountReader make_reader() const {
    return {key.process, [this](Incarnation process) { return activity_times.contains(process); }};
  }
};

// A bundle's account at a gateway thread, and that thread's counts in it. The counts of the packet path are at the
// start of this object and allocate nothing. They reach the account's rows when it is read.
class BundleCounters {
 public:
  explicit BundleCounters(const CounterWriter& writer) : writer_(&writer) {}

  // Downstream packets.
  void count_read_packets(uint64_t count) { read_count_ += count; }
  void count_handed_packet() { ++holder_.handed_count; }
  void count_returned_packet() {
    ++added_.indirect_count;
    ++holder_.returned_count;
  }
  void count_queue_drops(uint64_t count) { added_.queue_dropped_count += count; }
  void count_ownerless_packet() { ++added_.no_owner_count; }
  // Returns the argument for the other gateway's count_received_packet().
  RowKey count_passed_packet();
  void count_received_packet(RowKey sender);

  // Upstream packets, in the order of their sequence numbers. They belong to the latest term, even after its end.
  void count_delivered_packet(SequenceNumber sequence, size_t size) {
    ++holder_.up_delivered_count;
    holder_.up_delivered_bytes += size;
    holder_.position = sequence + 1;
  }
  // See HolderCounts::count_undelivered().
  void count_undelivered_packets(SequenceRange range, LossReason reason, bool had_position);

  void count_sequence_error() { ++added_.sequence_error_count; }
  void count_failover() { ++added_.failover_count; }

  void start_term(Term term, SessionId session_id, std::optional<SequenceNumber> position, bool follows_takeover);
  // Does nothing unless this thread writes a term that has not ended. Returns whether it did.
  bool end_term() { return term_ && !std::exchange(holder_.is_final, true); }
  // The two ends of a planned handover. adopt_term() continues a term whose exact copy `tenure_index` has written.
  void release_term();
  bool adopt_term(uint64_t tenure_index);
  // Returns false unless the checkpoint is from the latest term that this thread has written.
  bool merge_checkpoint(const trunk::Checkpoint& checkpoint);

  // Returns whether the account has changed.
  bool merge_account(const Account& copy);
  // See Account::fold_rows(). Each call folds what the previous one saw. Without `end_index` it only limits the rows.
  void fold_rows(std::optional<uint64_t> end_index);
  // Adds the counts of the packet path to the rows of the present CounterWriter.
  void flush_counts() const;

  [[nodiscard]] const Account& get_account() const;
  // These start to load what that function reads. The second needs the result of the first.
  void prefetch_sections() const;
  void prefetch_rows() const;
  // The same for merge_checkpoint().
  void prefetch_owner_counts() const { prefetch_range(&owner_, &flushed_handed_count_); }
  // Returns the key and the `read_total` of this thread's latest row, once per row.
  std::optional<GatewayRow> take_new_row();
  [[nodiscard]] const HolderCounts& get_term_counts() const { return holder_; }
  // The account has counts of which this thread may have the only copy.
  void mark_own_counts() { has_own_counts_ = true; }
  // Returns whether that was called, or this thread has written any count.
  [[nodiscard]] bool has_own_counts() const {
    flush_counts();
    return has_own_counts_;
  }

 private:
  struct RareCounts {
    // From another gateway or an owner.
    uint64_t indirect_count = 0;
    uint64_t queue_dropped_count = 0;
    uint64_t no_owner_count = 0;
    uint64_t failover_count = 0;
    uint64_t sequence_error_count = 0;

    friend bool operator==(const RareCounts&, const RareCounts&) = default;
  };

  GatewayRow& get_own_row() const;

  // This and `added_` are not yet in this thread's GatewayRow.
  mutable uint64_t read_count_ = 0;
  HolderCounts holder_;
  mutable RareCounts added_;
  OwnerCounts owner_;
  // The term that `holder_` and `owner_` belong to, and its session.
  std::optional<std::pair<Term, SessionId>> term_;
  mutable uint64_t flushed_handed_count_ = 0;
  mutable uint64_t read_total_ = 0;
  // The row of the latest count, and the latest result of take_new_row().
  mutable RowKey row_key_;
  RowKey taken_row_key_;
  mutable bool has_own_counts_ = false;
  Term fold_term_;
  const CounterWriter* writer_;
  mutable Account account_;
};

}  // namespace stackbond
