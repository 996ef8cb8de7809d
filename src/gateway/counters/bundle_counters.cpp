#include "gateway/counters/bundle_counters.h"

#include "base/prefetch.h"

namespace stackbond {

RowKey BundleCounters::count_passed_packet() {
  flush_counts();
  GatewayRow& row = get_own_row();
  ++row.passed_count;
  return row.key;
}

void BundleCounters::count_received_packet(RowKey sender) {
  ++added_.indirect_count;
  account_.count_received_packet(writer_->generation, {sender, writer_->key.process});
}

void BundleCounters::count_undelivered_packets(SequenceRange range, LossReason reason, bool had_position) {
  if (!had_position) {
    // The site chooses the position, so it can skip more sequence numbers than it can have sent packets.
    const SequenceNumber known_position = get_account().summarize_last_session().position;
    holder_.up_undelivered[LossReason::ignored] +=
        subtract_saturated(range.end, known_position + max_uncopied_packet_count);
  }
  holder_.count_undelivered(range, reason, had_position);
}

void BundleCounters::start_term(Term term, SessionId session_id, std::optional<SequenceNumber> position,
                                bool follows_takeover) {
  release_term();
  term_ = {term, session_id};
  holder_ = {.position = position.value_or(0), .follows_takeover = follows_takeover, .writer = writer_->key};
  // The owner's copy needs the row that its counts correct.
  get_own_row();
  flush_counts();
  account_.limit_rows(writer_->generation, writer_->key.process);
}

void BundleCounters::release_term() {
  flush_counts();
  term_.reset();
  holder_ = {};
  owner_ = {};
  flushed_handed_count_ = 0;
}

bool BundleCounters::adopt_term(uint64_t tenure_index) {
  release_term();
  const std::span terms = account_.get_terms(writer_->generation);
  if (terms.empty()) return false;
  const TermRow& row = terms.back();
  if (row.holder.is_final || row.holder.writer.tenure_index != tenure_index) return false;
  term_ = {row.key, row.session_id};
  holder_ = row.holder;
  holder_.writer = writer_->key;
  flushed_handed_count_ = holder_.handed_count;
  get_own_row();
  return true;
}

bool BundleCounters::merge_checkpoint(const trunk::Checkpoint& checkpoint) {
  if (!term_ || term_->first != Term{checkpoint.epoch, checkpoint.claim_index}) return false;
  merge_counts(owner_, {.sent_bytes = checkpoint.sent_bytes,
                        .queue_dropped_count = checkpoint.queue_dropped_count,
                        .report = checkpoint.report,
                        .earlier_totals = checkpoint.earlier_totals.value_or(SiteTotals())});
  return true;
}

bool BundleCounters::merge_account(const Account& copy) {
  flush_counts();
  return account_.merge_account(copy);
}

void BundleCounters::fold_rows(std::optional<uint64_t> end_index) {
  const std::span terms = get_account().get_terms(writer_->generation);
  const Term end_term = std::exchange(fold_term_, terms.empty() ? Term() : terms.back().key);
  if (end_index) account_.fold_rows(writer_->generation, *end_index, end_term, writer_->key.process);
  account_.limit_rows(writer_->generation, writer_->key.process);
}

const Account& BundleCounters::get_account() const {
  flush_counts();
  if (term_) account_.expire_passed_packets(writer_->generation, writer_->make_reader());
  return account_;
}

void BundleCounters::prefetch_sections() const {
  for (const AccountSection& section : account_.get_sections()) prefetch_object(section);
}

void BundleCounters::prefetch_rows() const {
  for (const AccountSection& section : account_.get_sections()) {
    for (const TermRow& row : section.terms) prefetch_object(row);
    for (const GatewayRow& row : section.gateways) prefetch_object(row);
  }
}

std::optional<GatewayRow> BundleCounters::take_new_row() {
  flush_counts();
  if (std::exchange(taken_row_key_, row_key_) == row_key_) return std::nullopt;
  return GatewayRow{.key = row_key_, .read_total = read_total_};
}

void BundleCounters::flush_counts() const {
  if (term_) account_.merge_term(writer_->generation, {term_->first, term_->second, holder_, owner_});
  const uint64_t handed_count = holder_.handed_count - std::exchange(flushed_handed_count_, holder_.handed_count);
  if (read_count_ == 0 && handed_count == 0 && added_ == RareCounts()) return;
  GatewayRow& row = get_own_row();
  row.read_total = read_total_ += read_count_;
  row.entered_count += std::exchange(read_count_, 0) + added_.indirect_count;
  row.handed_count += handed_count;
  row.queue_dropped_count += added_.queue_dropped_count;
  row.no_owner_count += added_.no_owner_count;
  row.failover_count += added_.failover_count;
  row.sequence_error_count += added_.sequence_error_count;
  added_ = {};
}

GatewayRow& BundleCounters::get_own_row() const {
  has_own_counts_ = true;
  GatewayRow& row = account_.get_gateway_row(writer_->generation, writer_->key);
  row_key_ = row.key;
  row.read_total = read_total_;
  return row;
}

}  // namespace stackbond
