#pragma once

// Turns a series of terms into figures. A summary of consecutive terms can replace their rows without changing any
// figure, and summaries can be appended to each other, because a session may continue across a restore.

#include <vector>

#include "accounting/counter_rows.h"

namespace stackbond {

struct PacketCounts {
  uint64_t delivered = 0;
  uint64_t delivered_bytes = 0;
  uint64_t queue_dropped = 0;
  Counters<LossReason> undelivered;

  PacketCounts& operator+=(const PacketCounts& other);
  [[nodiscard]] uint64_t count_packets() const { return delivered + queue_dropped + undelivered.get_total(); }
  STACKBOND_FIELDS(delivered, delivered_bytes, queue_dropped, undelivered);
  friend bool operator==(const PacketCounts&, const PacketCounts&) = default;
};

// A difference between what a failed holder is known to have handed out or taken back, and what the other end has seen.
struct HolderCorrection {
  RowKey holder;
  // Negative for packets that it took back.
  int64_t handed_count = 0;
};

// A sum over terms. The site's total at the start of a term makes up for what the earlier rows lack.
struct SessionSum {
  uint64_t counted = 0;
  uint64_t min_total = 0;

  [[nodiscard]] uint64_t get_total() const { return std::max(counted, min_total); }
  void append_sum(const SessionSum& later) {
    *this = {counted + later.counted, std::max(min_total + later.counted, later.min_total)};
  }
  STACKBOND_FIELDS(counted, min_total);
  friend bool operator==(const SessionSum&, const SessionSum&) = default;
};

// The downstream packets that consecutive terms have neither dropped nor returned. Only the site can explain them.
struct OpenPackets {
  uint64_t count = 0;
  // Those that may never have left a failed holder, and the latest such holder.
  uint64_t uncertain_count = 0;
  RowKey failed_holder;
  // Those that have certainly not left for the site.
  uint64_t unsent_count = 0;

  void append_packets(const OpenPackets& later);
  STACKBOND_FIELDS(count, uncertain_count, failed_holder, unsent_count);
  friend bool operator==(const OpenPackets&, const OpenPackets&) = default;
};

// Consecutive terms of one session.
struct SessionSummary {
  SessionId id{};
  SessionSum down_bytes;
  SessionSum up_bytes;
  SessionSum up_delivered;
  uint64_t up_undelivered_count = 0;
  SequenceNumber position = 0;
  // What the last term's owner has sent to a holder that did not end the term.
  SequenceNumber forwarded_position = 0;
  // The latest. Without one, all packets are in `tail`.
  std::optional<SiteReport> report;
  // The packets from the latest term with a report on.
  OpenPackets tail;
  // Those before the first such term, and its `settled_before_term`.
  OpenPackets head;
  uint64_t first_settled_count = 0;

  [[nodiscard]] uint64_t count_settled_packets() const { return report ? report->count_settled_packets() : 0; }
  STACKBOND_FIELDS(id, down_bytes, up_bytes, up_delivered, up_undelivered_count, position, forwarded_position, report,
                   tail, head, first_settled_count);
  friend bool operator==(const SessionSummary&, const SessionSummary&) = default;
};

struct TermSummary {
  // The functions add to `corrections`.
  void append_term(const TermRow& term, std::vector<HolderCorrection>& corrections);
  void append_summary(const TermSummary& later, std::vector<HolderCorrection>& corrections);
  // Keeps only the first and the last session apart. No other generation can have terms of those between them.
  void close_inner_sessions(std::vector<HolderCorrection>& corrections);
  // Moves all sessions into `up` and `down`. Returns the pending downstream packets of the last one, which is open.
  uint64_t close_sessions(std::vector<HolderCorrection>& corrections);

  // Without what `sessions` have.
  PacketCounts up;
  PacketCounts down;
  std::vector<SessionSummary> sessions;

  STACKBOND_FIELDS(up, down, sessions);
  friend bool operator==(const TermSummary&, const TermSummary&) = default;

 private:
  void append_session(const SessionSummary& later, std::vector<HolderCorrection>& corrections);
  void count_lost_packets(const OpenPackets& packets, uint64_t settled_count,
                          std::vector<HolderCorrection>& corrections);
  // Returns the downstream packets that the site may still explain.
  uint64_t add_session(const SessionSummary& session, bool has_ended, std::vector<HolderCorrection>& corrections);
};

}  // namespace stackbond
