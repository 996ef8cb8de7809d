#include "accounting/term_summary.h"

namespace stackbond {
namespace {

OpenPackets count_open_packets(const TermRow& term, std::vector<HolderCorrection>& corrections) {
  const auto& [key, session_id, holder, owner] = term;
  const uint64_t entered_count = std::max(holder.handed_count, owner.received_count);
  const uint64_t returned_count = std::max(holder.returned_count, holder.is_final ? 0 : owner.returned_count);
  OpenPackets packets{subtract_saturated(entered_count, returned_count + owner.queue_dropped_count)};
  if (owner.is_final) packets.unsent_count = subtract_saturated(packets.count, owner.sent_count);
  if (holder.is_final) return packets;
  // The owner's last returns follow everything that it has received, so only a later term can explain them.
  const uint64_t uncopied_count = returned_count - holder.returned_count;
  const auto last_count =
      static_cast<int64_t>(std::min(uncopied_count, subtract_saturated(returned_count, owner.regained_count)));
  const int64_t excess_count =
      static_cast<int64_t>(entered_count - holder.handed_count) - static_cast<int64_t>(uncopied_count) + last_count;
  for (const int64_t count : {excess_count, -last_count}) {
    if (count != 0) corrections.push_back({holder.writer, count});
  }
  packets.uncertain_count = owner.is_final ? entered_count - owner.received_count : packets.count;
  packets.failed_holder = holder.writer;
  return packets;
}

// Returns how many of `packets` the site has not settled.
uint64_t subtract_settled_packets(const OpenPackets& packets, uint64_t settled_count,
                                  std::vector<HolderCorrection>& corrections) {
  const uint64_t max_sent_count = subtract_saturated(packets.count, packets.unsent_count);
  if (settled_count > max_sent_count)
    corrections.push_back({packets.failed_holder, static_cast<int64_t>(settled_count - max_sent_count)});
  return packets.count - std::min(max_sent_count, settled_count);
}

}  // namespace

PacketCounts& PacketCounts::operator+=(const PacketCounts& other) {
  delivered += other.delivered;
  delivered_bytes += other.delivered_bytes;
  queue_dropped += other.queue_dropped;
  undelivered += other.undelivered;
  return *this;
}

void OpenPackets::append_packets(const OpenPackets& later) {
  count += later.count;
  uncertain_count += later.uncertain_count;
  unsent_count += later.unsent_count;
  if (later.failed_holder != RowKey()) failed_holder = later.failed_holder;
}

void TermSummary::append_term(const TermRow& term, std::vector<HolderCorrection>& corrections) {
  const auto& [key, session_id, holder, owner] = term;
  up.undelivered += holder.up_undelivered;
  down.queue_dropped += owner.queue_dropped_count;
  const auto make_sum = [](uint64_t earlier_total, uint64_t count) {
    return SessionSum{count, earlier_total > 0 ? earlier_total + count : 0};
  };
  append_session({.id = session_id,
                  .down_bytes = make_sum(owner.earlier_totals.delivered_bytes, owner.sent_bytes),
                  .up_bytes = make_sum(owner.earlier_totals.acknowledged_bytes, holder.up_delivered_bytes),
                  .up_delivered = make_sum(owner.earlier_totals.acknowledged_count, holder.up_delivered_count),
                  .up_undelivered_count = holder.up_undelivered.get_total(),
                  .position = holder.position,
                  .forwarded_position = holder.is_final ? 0 : owner.forwarded_position,
                  .report = owner.report,
                  .tail = count_open_packets(term, corrections),
                  .first_settled_count = owner.report ? owner.report->settled_before_term : 0},
                 corrections);
}

void TermSummary::append_summary(const TermSummary& later, std::vector<HolderCorrection>& corrections) {
  up += later.up;
  down += later.down;
  for (const SessionSummary& session : later.sessions) append_session(session, corrections);
}

void TermSummary::append_session(const SessionSummary& later, std::vector<HolderCorrection>& corrections) {
  const auto position = std::ranges::find(sessions, later.id, &SessionSummary::id);
  if (position == sessions.end()) return sessions.push_back(later);
  // The restore of an old backup can bring back an earlier session.
  std::rotate(position, position + 1, sessions.end());
  SessionSummary& session = sessions.back();
  session.down_bytes.append_sum(later.down_bytes);
  session.up_bytes.append_sum(later.up_bytes);
  session.up_delivered.append_sum(later.up_delivered);
  session.up_undelivered_count += later.up_undelivered_count;
  session.position = std::max(session.position, later.position);
  if (later.position > 0 || later.forwarded_position > 0) session.forwarded_position = later.forwarded_position;
  if (!later.report) return session.tail.append_packets(later.tail);
  OpenPackets earlier_packets = std::exchange(session.tail, later.tail);
  earlier_packets.append_packets(later.head);
  if (session.report) {
    count_lost_packets(earlier_packets,
                       subtract_saturated(later.first_settled_count, session.report->settled_before_term), corrections);
  } else {
    session.head = earlier_packets;
    session.first_settled_count = later.first_settled_count;
  }
  merge_counts(session.report, later.report);
}

// What the site had not settled when a later term began was lost with its owner.
void TermSummary::count_lost_packets(const OpenPackets& packets, uint64_t settled_count,
                                     std::vector<HolderCorrection>& corrections) {
  const uint64_t lost_count = subtract_settled_packets(packets, settled_count, corrections);
  const uint64_t unconfirmed_count = std::min(lost_count, packets.uncertain_count);
  down.undelivered[LossReason::unconfirmed] += unconfirmed_count;
  down.undelivered[LossReason::owner_failure] += lost_count - unconfirmed_count;
}

uint64_t TermSummary::add_session(const SessionSummary& session, bool has_ended,
                                  std::vector<HolderCorrection>& corrections) {
  const SiteReport report = session.report.value_or(SiteReport());
  const SequenceNumber position = std::max(session.position, has_ended ? session.forwarded_position : 0);
  up.delivered += session.up_delivered.get_total();
  up.delivered_bytes += session.up_bytes.get_total();
  up.queue_dropped += report.queue_dropped_count;
  up.undelivered[LossReason::unconfirmed] +=
      subtract_saturated(position, session.up_delivered.get_total() + session.up_undelivered_count);
  down.delivered += report.delivered_count;
  down.delivered_bytes += session.down_bytes.get_total();
  down.undelivered[LossReason::passed] += report.passed_count;
  down.undelivered[LossReason::gap_timeout] += report.gap_timeout_count;
  count_lost_packets(session.head, session.first_settled_count, corrections);
  const uint64_t pending_count = subtract_settled_packets(
      session.tail, subtract_saturated(report.count_settled_packets(), report.settled_before_term), corrections);
  if (!has_ended) return pending_count;
  const uint64_t unsent_count = std::min(pending_count, session.tail.unsent_count);
  down.undelivered[LossReason::owner_failure] += unsent_count;
  down.undelivered[LossReason::unconfirmed] += pending_count - unsent_count;
  return 0;
}

void TermSummary::close_inner_sessions(std::vector<HolderCorrection>& corrections) {
  for (; sessions.size() > 2; sessions.erase(sessions.begin() + 1))
    add_session(sessions[1], /*has_ended=*/true, corrections);
}

uint64_t TermSummary::close_sessions(std::vector<HolderCorrection>& corrections) {
  uint64_t pending_count = 0;
  for (const SessionSummary& session : sessions)
    pending_count = add_session(session, /*has_ended=*/&session != &sessions.back(), corrections);
  sessions.clear();
  return pending_count;
}

}  // namespace stackbond
