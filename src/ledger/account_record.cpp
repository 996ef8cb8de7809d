#include "ledger/account_record.h"

#include <spdlog/spdlog.h>

namespace stackbond {
namespace {

PacketCounts read_stored_counts(const ledger::PacketCounts& record) {
  PacketCounts counts{record.delivered(), record.delivered_bytes(), record.queue_dropped()};
  std::copy_n(record.undelivered().begin(), std::min<size_t>(record.undelivered_size(), enumerator_count<LossReason>),
              counts.undelivered.values.begin());
  return counts;
}

// The session may continue. It takes all stored deliveries, so that the site's totals of it can add none.
AccountSection convert_stored_totals(const ledger::Account& record) {
  const auto get_gateway_count = [&](int index) {
    return index < record.gateway_counts_size() ? record.gateway_counts(index) : 0;
  };
  AccountSection section{.gateway_base = {.queue_dropped_count = get_gateway_count(1),
                                          .no_owner_count = get_gateway_count(0),
                                          .unconfirmed_count = get_gateway_count(2),
                                          .failover_count = get_gateway_count(3),
                                          .sequence_error_count = record.sequence_error_count()}};
  TermSummary& summary = section.term_base.summary;
  summary.up = read_stored_counts(record.closed_up());
  summary.down = read_stored_counts(record.closed_down());
  summary.down.queue_dropped += record.dropped_count();
  summary.down.undelivered[LossReason::owner_failure] += record.owner_failure_count();
  if (record.session_id() == 0 && record.sent_bytes() == 0) return section;
  const SiteReport report{.delivered_count = record.site_delivered_count(),
                          .passed_count = record.site_passed_count(),
                          .gap_timeout_count = record.site_gap_timeout_count(),
                          .queue_dropped_count = record.site_queue_dropped_count()};
  const uint64_t open_count =
      subtract_saturated(record.handed_count(), record.dropped_count() + record.owner_failure_count());
  // Of the session's upstream packets only the number is stored. At most that many deliveries move to the session.
  const uint64_t up_delivered_count = std::min(summary.up.delivered, record.position());
  summary.up.delivered -= up_delivered_count;
  summary.sessions.push_back({.id = SessionId{record.session_id()},
                              .down_bytes = {std::exchange(summary.down.delivered_bytes, 0) + record.sent_bytes()},
                              .up_bytes = {std::exchange(summary.up.delivered_bytes, 0)},
                              .up_delivered = {up_delivered_count},
                              .up_undelivered_count = record.position() - up_delivered_count,
                              .position = record.position(),
                              .report = report,
                              .tail = {open_count, open_count}});
  return section;
}

}  // namespace

Account read_account(const ledger::Account& record) {
  if (record.rows().empty()) {
    AccountSection section = convert_stored_totals(record);
    return section == AccountSection() ? Account() : Account(std::move(section));
  }
  std::optional<Account> account = Account::decode_bytes(view_bytes(record.rows()));
  if (!account) spdlog::error("ignoring a malformed account: bundle_id={}", record.bundle_id());
  return std::move(account).value_or(Account());
}

ledger::Account make_account_record(BundleId bundle_id, const Account& account) {
  ledger::Account record;
  record.set_bundle_id(to_underlying(bundle_id));
  record.set_rows(to_byte_string(account.encode_bytes()));
  return record;
}

void merge_account(const ledger::Account& record, ledger::AccountChunk& chunk) {
  auto& records = *chunk.mutable_accounts();
  const auto position = std::ranges::find(records, record.bundle_id(), &ledger::Account::bundle_id);
  ledger::Account& stored = position != records.end() ? *position : *records.Add();
  Account account = read_account(stored);
  account.merge_account(read_account(record));
  stored = make_account_record(BundleId{record.bundle_id()}, account);
}

}  // namespace stackbond
