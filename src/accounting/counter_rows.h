#pragma once

// The rows of a bundle's account. Each count has one writer, starts at 0 and only rises, so copies of a row merge by
// the maximum of each field, and may arrive late, twice or by any path. No row stores what can be computed from others.
// The order of the fields is ledger format: append only.

#include <optional>

#include "wire/codec.h"
#include "wire/reasons.h"

namespace stackbond {

// More packets of one bundle than can pass a gateway between two copies of its account: 18 minutes at 250,000 a second.
inline constexpr uint64_t max_uncopied_packet_count = uint64_t{1} << 28;

constexpr uint64_t subtract_saturated(uint64_t value, uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

// The identifier of the ledger cluster under which a row was counted. A restore starts a new one.
enum class Generation : uint64_t {};

// Names one gateway thread's process during one tenure of a shard.
struct RowKey {
  // See ledger::ShardRecord.
  uint64_t tenure_index = 0;
  // A random number that the thread draws at its start.
  Incarnation process{};

  STACKBOND_FIELDS(tenure_index, process);
  friend std::strong_ordering operator<=>(const RowKey&, const RowKey&) = default;
};

// What one gateway thread did with the bundle's downstream packets, in any role. That thread writes it.
struct GatewayRow {
  RowKey key;
  // From the core, from another gateway, or back from an owner.
  uint64_t entered_count = 0;
  // To an owner.
  uint64_t handed_count = 0;
  // To another gateway.
  uint64_t passed_count = 0;
  uint64_t queue_dropped_count = 0;
  uint64_t no_owner_count = 0;
  uint64_t failover_count = 0;
  uint64_t sequence_error_count = 0;
  // Both cover all rows of the process: what it has read from the core, and what its kernel has received. The gateway's
  // next process writes the second, which is thus final.
  uint64_t read_total = 0;
  uint64_t arrived_total = 0;
  // How many handed packets the folded terms explain. The holder writes it when it folds the last term of this row's
  // failed writer, so that a late copy of the row still counts.
  std::optional<uint64_t> folded_handed_count;

  [[nodiscard]] uint64_t get_queued_count() const {
    return subtract_saturated(entered_count, handed_count + passed_count + queue_dropped_count + no_owner_count);
  }
  STACKBOND_FIELDS(key, entered_count, handed_count, passed_count, queue_dropped_count, no_owner_count, failover_count,
                   sequence_error_count, read_total, arrived_total, folded_handed_count);
  friend bool operator==(const GatewayRow&, const GatewayRow&) = default;
};

// How many of a GatewayRow's passed packets one other gateway thread has received. The receiver writes it.
struct ReceiptRow {
  struct Key {
    RowKey sender;
    Incarnation receiver{};

    STACKBOND_FIELDS(sender, receiver);
    friend std::strong_ordering operator<=>(const Key&, const Key&) = default;
  };

  Key key;
  uint64_t received_count = 0;
  // The sender's `passed_count` when the receiver last expected no more of them.
  uint64_t expired_count = 0;

  STACKBOND_FIELDS(key, received_count, expired_count);
  friend bool operator==(const ReceiptRow&, const ReceiptRow&) = default;
};

// The part of a term that the shard's holder writes. A planned handover passes that role on with an exact copy.
struct HolderCounts {
  uint64_t handed_count = 0;
  uint64_t up_delivered_count = 0;
  uint64_t up_delivered_bytes = 0;
  // Every lower upstream sequence number of the session is settled. Those without a count are `unconfirmed`.
  SequenceNumber position = 0;
  // Downstream packets that came back from the owner.
  uint64_t returned_count = 0;
  // The holder hands out no more packets in this term.
  bool is_final = false;
  // A holder has failed since the previous term, so the account may lack whole terms.
  bool follows_takeover = false;
  // The latest writer.
  RowKey writer;
  Counters<LossReason> up_undelivered;

  // `had_position` is false for the first range after a takeover, of which a failed holder may have delivered any part.
  void count_undelivered(SequenceRange range, LossReason reason, bool had_position) {
    if (had_position && reason != LossReason::unconfirmed) up_undelivered[reason] += range.size();
    position = std::max(position, range.end);
  }
  STACKBOND_FIELDS(handed_count, up_delivered_count, up_delivered_bytes, position, returned_count, is_final,
                   follows_takeover, writer, up_undelivered);
  friend bool operator==(const HolderCounts&, const HolderCounts&) = default;
};

// The part of a term that its owner writes.
struct OwnerCounts {
  // Of the downstream packets that have left for the site, with a sequence number or as a payload.
  uint64_t sent_bytes = 0;
  uint64_t queue_dropped_count = 0;
  uint64_t received_count = 0;
  uint64_t returned_count = 0;
  // The end of the upstream sequence numbers that were sent to the holder.
  SequenceNumber forwarded_position = 0;
  bool is_final = false;
  // What the site has reported, within the limits of SiteLimiter. Both cover the whole session.
  std::optional<SiteReport> report;
  SiteTotals earlier_totals;
  // The downstream packets that have received a sequence number.
  uint64_t sent_count = 0;
  // The returned packets that it has received again.
  uint64_t regained_count = 0;

  STACKBOND_FIELDS(sent_bytes, queue_dropped_count, received_count, returned_count, forwarded_position, is_final,
                   report, earlier_totals, sent_count, regained_count);
  friend bool operator==(const OwnerCounts&, const OwnerCounts&) = default;
};

struct TermRow {
  Term key;
  SessionId session_id{};
  HolderCounts holder;
  OwnerCounts owner;

  STACKBOND_FIELDS(key, session_id, holder, owner);
  friend bool operator==(const TermRow&, const TermRow&) = default;
};

// Raises each count in `value` to the one in `other`.
template <typename T>
void merge_counts(T& value, const T& other) {
  if constexpr (std::three_way_comparable<T> && !std::ranges::range<T>) {
    value = std::max(value, other);
  } else if constexpr (codec_detail::Optional<T>) {
    if (!value) value = other;
    if (other) merge_counts(*value, *other);
  } else if constexpr (std::ranges::range<T>) {
    for (size_t index = 0; index < value.size(); ++index) merge_counts(value[index], other[index]);
  } else {
    const auto fields = codec_detail::tie_fields(value);
    const auto other_fields = codec_detail::tie_fields(other);
    [&]<size_t... index>(std::index_sequence<index...>) {
      (merge_counts(std::get<index>(fields), std::get<index>(other_fields)), ...);
    }
    (std::make_index_sequence<std::tuple_size_v<decltype(fields)>>());
  }
}

}  // namespace stackbond
