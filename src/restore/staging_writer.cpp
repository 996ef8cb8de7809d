#include "restore/staging_writer.h"

#include <boost/endian/conversion.hpp>

#include "crypto/keys.h"
#include "crypto/primitives.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// Several keys share a transaction and its condition, which costs etcd as much as a write.
constexpr size_t max_transaction_write_count = 32;
constexpr size_t max_transaction_size = 32 << 10;
constexpr size_t max_pending_size = 4 << 20;
// An older start_time may be that of a wrong clock, and would make the epochs' floor too low.
constexpr Duration max_resumption_age = std::chrono::days(1);

[[noreturn]] void report_lost_claim() {
  throw std::runtime_error("another `ledger restore` has taken over; see `ledger status`");
}

}  // namespace

backup::RestoreProgress StagingWriter::claim_cluster(const std::string& backup_checksum, WallTime now) {
  const uint64_t writer_id = SystemRandom().generate_uint64();
  for (KeyValue entry = client_.read_keys({std::string(restore_progress_key)}).front();;) {
    progress_ = parse_ledger_record<backup::RestoreProgress>(entry);
    claim_ = {entry.key, entry.revision};
    if (progress_.has_report() || progress_.writer_id() == writer_id) return progress_;
    const WallTime start_time = to_wall_time(progress_.start_time());
    if (progress_.backup_checksum() != backup_checksum || start_time > now || start_time + max_resumption_age < now)
      progress_.set_start_time(to_stored_time(now));
    progress_.set_backup_checksum(backup_checksum);
    progress_.set_writer_id(writer_id);
    const std::string value = progress_.SerializeAsString();
    const TransactionResult result = client_.commit_transactions({make_replacement(entry, value)}).front();
    entry = result.is_applied ? KeyValue{entry.key, value, result.revision} : result.current.front();
  }
}

void StagingWriter::add_stored_entry(const KeyValue& entry) {
  keys_[hash_text(entry.key)] = {hash_text(entry.value).first};
  ++stale_key_count_;
}

void StagingWriter::write_entry(KeyValue entry) {
  const auto [state, is_new] = keys_.try_emplace(hash_text(entry.key));
  if (std::exchange(state->second.is_written, true)) return;
  if (!is_new) --stale_key_count_;
  if (!is_new && state->second.value_hash == hash_text(entry.value).first) {
    ++resumed_key_count_;
  } else {
    add_write({std::move(entry.key), std::move(entry.value)});
  }
}

void StagingWriter::delete_if_stale(const std::string& key) {
  const auto state = keys_.find(hash_text(key));
  if (state != keys_.end() && !state->second.is_written) add_write({key, std::nullopt});
}

void StagingWriter::finish_cluster(const ledger::LineageRecord& lineage, const backup::RestoreReport& report) {
  commit_pending_writes();
  *progress_.mutable_report() = report;
  const std::string value = progress_.SerializeAsString();
  const Transaction transaction{{claim_},
                                {{claim_.key, value}, {std::string(lineage_key), lineage.SerializeAsString()}}};
  const TransactionResult result = client_.commit_transactions({transaction}).front();
  // After a lost response, the repeat finds the first attempt's write.
  if (!result.is_applied && result.current.front().value != value) report_lost_claim();
}

StagingWriter::KeyHash StagingWriter::hash_text(std::string_view text) {
  const Key hash = compute_sha256({view_bytes(text)});
  return {boost::endian::load_big_u64(hash.data()), boost::endian::load_big_u64(&hash[sizeof(uint64_t)])};
}

// No two transactions write one key, so a repeat of one changes nothing.
void StagingWriter::add_write(Transaction::Write write) {
  const size_t size = write.key.size() + (write.value ? write.value->size() : 0);
  if (pending_transactions_.empty() || pending_transactions_.back().writes.size() == max_transaction_write_count ||
      transaction_size_ + size > max_transaction_size) {
    pending_transactions_.push_back({{claim_}});
    transaction_size_ = 0;
  }
  pending_transactions_.back().writes.push_back(std::move(write));
  transaction_size_ += size;
  pending_size_ += size;
  if (pending_size_ >= max_pending_size) commit_pending_writes();
}

void StagingWriter::commit_pending_writes() {
  pending_size_ = 0;
  for (const TransactionResult& result : client_.commit_transactions(std::exchange(pending_transactions_, {}))) {
    if (!result.is_applied) report_lost_claim();
  }
}

}  // namespace stackbond
