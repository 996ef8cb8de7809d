#pragma once

#include <functional>

#include "accounting/term_summary.h"

namespace stackbond {

// The figures of an account that bills use. A merge never lowers one.
struct AccountUsage {
  uint64_t down_bytes = 0;
  uint64_t up_bytes = 0;
  uint64_t down_packets = 0;
  uint64_t up_packets = 0;

  friend bool operator==(const AccountUsage&, const AccountUsage&) = default;
};

struct AccountTotals {
  PacketCounts up;
  PacketCounts down;
  // Downstream packets that are on their way: from the owner on, and at or between gateways.
  uint64_t pending_count = 0;
  uint64_t queued_count = 0;
  uint64_t failover_count = 0;
  uint64_t sequence_error_count = 0;

  [[nodiscard]] AccountUsage get_usage() const {
    return {down.delivered_bytes, up.delivered_bytes, down.delivered, up.delivered};
  }
  friend bool operator==(const AccountTotals&, const AccountTotals&) = default;
};

// Decides whether the packets that a gateway has not explained are pending or `unconfirmed`.
struct AccountReader {
  // The reader's own queues are pending.
  Incarnation process{};
  // Returns whether a process has recently reported or passed packets. May be empty.
  std::function<bool(Incarnation)> is_active;
};

// The sum of the gateway rows below `end_index`.
struct GatewayBase {
  uint64_t end_index = 0;
  uint64_t queue_dropped_count = 0;
  uint64_t no_owner_count = 0;
  uint64_t unconfirmed_count = 0;
  uint64_t failover_count = 0;
  uint64_t sequence_error_count = 0;

  STACKBOND_FIELDS(end_index, queue_dropped_count, no_owner_count, unconfirmed_count, failover_count,
                   sequence_error_count);
  friend std::strong_ordering operator<=>(const GatewayBase&, const GatewayBase&) = default;
};

// The summary of the terms below `end_term`.
struct TermBase {
  Term end_term;
  TermSummary summary;

  STACKBOND_FIELDS(end_term, summary);
  friend bool operator==(const TermBase&, const TermBase&) = default;
};

// What was counted in one generation. The rows are sorted by their keys, and none is below its base's end.
struct AccountSection {
  Generation key{};
  std::vector<TermRow> terms;
  std::vector<GatewayRow> gateways;
  TermBase term_base;
  GatewayBase gateway_base;
  std::vector<ReceiptRow> receipts;

  STACKBOND_FIELDS(key, terms, gateways, term_base, gateway_base, receipts);
  friend bool operator==(const AccountSection&, const AccountSection&) = default;
};

// Any copy of a bundle's counters: at a gateway, a server, or in the ledger. merge_account() is commutative,
// associative and idempotent.
//
// The holder *folds* old rows into a base, which bounds their number. A later copy of a folded row is ignored, so a
// fold can omit counts, but never doubles them. No fold crosses a generation, because a later restore may bring newer
// rows of an earlier one.
class Account {
 public:
  Account() = default;
  explicit Account(AccountSection section) : sections_{std::move(section)} {}

  // An empty input is an empty account. Returns nothing for a malformed one.
  static std::optional<Account> decode_bytes(ByteView bytes);
  void append_bytes(Bytes& output) const;
  [[nodiscard]] Bytes encode_bytes() const;

  // Returns whether the account has changed.
  bool merge_account(const Account& other);
  void merge_term(Generation generation, const TermRow& row);
  // Returns the row to which `writer` adds its counts. The queued packets of its earlier rows pass to that one.
  GatewayRow& get_gateway_row(Generation generation, RowKey writer);
  void count_received_packet(Generation generation, ReceiptRow::Key key);
  // Records that the packets of inactive senders will not reach `reader` any more. Its failure then cannot explain
  // them.
  void expire_passed_packets(Generation generation, const AccountReader& reader);

  // Folds the gateway rows below `end_index`, and the terms below `end_term`. It keeps the latest term, and the rows
  // in which `process` has queued packets.
  void fold_rows(Generation generation, uint64_t end_index, Term end_term, Incarnation process);
  // Folds the oldest rows, however recent, while there are too many: in `generation`, and in all others together.
  void limit_rows(Generation generation, Incarnation process);

  [[nodiscard]] bool is_empty() const { return sections_.empty(); }
  [[nodiscard]] const std::vector<AccountSection>& get_sections() const { return sections_; }
  // Returns the rows of `generation` in ascending order.
  [[nodiscard]] std::span<const TermRow> get_terms(Generation generation) const;
  // Returns an empty summary without a term.
  [[nodiscard]] SessionSummary summarize_last_session() const;
  [[nodiscard]] AccountTotals compute_totals(const AccountReader& reader = {}) const;

  friend bool operator==(const Account&, const Account&) = default;

 private:
  void limit_earlier_rows(Generation generation);
  [[nodiscard]] TermSummary summarize_terms(std::vector<HolderCorrection>& corrections) const;

  // Sorted by their keys.
  std::vector<AccountSection> sections_;
};

}  // namespace stackbond
