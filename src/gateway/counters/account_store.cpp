#include "gateway/counters/account_store.h"

#include <spdlog/spdlog.h>

#include "ledger/account_chunks.h"
#include "ledger/account_record.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// The shards share a budget of about 120 kB/s, so a round over 40,000 busy bundles takes 20 s. A busy shard uses that
// of several intervals at once, because most of etcd's cost is per request.
constexpr Duration write_interval = 500ms;
constexpr size_t group_accounts_per_interval = 1024;
constexpr int max_intervals_per_write = 4;
constexpr size_t urgent_accounts_per_round = 8192;
// About a millisecond of the data-plane thread.
constexpr size_t requested_accounts_per_round = 1024;
// Subscribers that have never connected fill chunks without accounts.
constexpr size_t max_empty_chunks_per_poll = 2;

static_assert(ChangeLog<FencedBundle>::chunk_size == account_chunk_size);

}  // namespace

void AccountStore::start_merge(Incarnation restored_tenure) {
  restored_tenure_ = restored_tenure;
  final_positions_.clear();
  watch_.reset();
  unmerged_chunks_.reset();
  watch_.emplace(context_.store, make_account_prefix(fence_.get_shard_id()), [this](WatchUpdate update) {
    if (unmerged_chunks_) return;
    unmerged_chunks_.emplace();
    for (KeyValue& entry : update.entries)
      (*unmerged_chunks_)[get_chunk_index(parse_key_id(entry.key).value_or(0))].push_back(std::move(entry));
  });
}

TimePoint AccountStore::merge_next_chunk() {
  if (!unmerged_chunks_) return no_deadline;
  if (!unmerged_chunks_->empty()) merge_parts(unmerged_chunks_->extract(unmerged_chunks_->begin()).mapped());
  if (unmerged_chunks_->empty()) watch_.reset();
  return context_.now + 1us;
}

// The key of a chunk that has been split has older copies, whose last session may have ended.
void AccountStore::merge_parts(std::span<const KeyValue> entries) {
  std::map<BundleId, Account> accounts;
  for (const KeyValue& entry : entries) {
    const auto key_id = parse_key_id(entry.key);
    if (key_id) revisions_[*key_id] = entry.revision;
    ledger::AccountChunk chunk;
    if (!key_id || !chunk.ParseFromString(entry.value)) {
      spdlog::error("ignoring a malformed account record: key={}", entry.key);
      continue;
    }
    unattributed_count_ = std::max(unattributed_count_, chunk.unattributed_count());
    for (const ledger::Account& record : chunk.accounts())
      accounts[BundleId{record.bundle_id()}].merge_account(read_account(record));
    read_final_positions(chunk);
  }
  for (const auto& [bundle_id, account] : accounts) {
    FencedBundle& bundle = fence_.get_bundle(bundle_id);
    bundle.counters.merge_account(account);
    bundle.saved_usage = account.compute_totals().get_usage();
    // An earlier holder has served that session.
    const SessionId session_id = account.summarize_last_session().id;
    if (bundle.position.get_session_id() == SessionId{} && session_id != SessionId{})
      bundle.position.start_recovered_session(session_id);
    bundle.mark_changed();
  }
}

void AccountStore::read_final_positions(const ledger::AccountChunk& chunk) {
  if (restored_tenure_ == Incarnation{} || Incarnation{chunk.final_tenure()} != restored_tenure_) return;
  for (const auto& [bundle_id, bytes] : chunk.final_positions()) {
    ByteReader reader(view_bytes(bytes));
    UpstreamPosition position;
    decode_value(reader, position);
    if (reader.is_valid()) final_positions_.emplace_back(BundleId{bundle_id}, std::move(position));
  }
}

void AccountStore::restore_positions() {
  restored_tenure_ = {};
  for (auto& [bundle_id, position] : std::exchange(final_positions_, {}))
    fence_.get_bundle(bundle_id).position = std::move(position);
}

void AccountStore::request_write(BundleId bundle_id) {
  requested_chunk_indexes_.insert(to_underlying(bundle_id) / account_chunk_size);
}

TimePoint AccountStore::poll(Revision shard_revision) {
  if (!is_merged()) return merge_next_chunk();
  ChangeLog<FencedBundle>& changes = fence_.get_changes();
  const bool is_urgent = context_.is_stopping;
  if (commit_count_ > 0) return no_deadline;
  for (size_t count = 0; count < requested_accounts_per_round && !requested_chunk_indexes_.empty();) {
    const uint32_t chunk_index = requested_chunk_indexes_.extract(requested_chunk_indexes_.begin()).value();
    count += write_chunk(chunk_index, shard_revision, /*is_requested=*/true);
  }
  if (commit_count_ > 0 || !changes.has_changed_chunk()) return no_deadline;
  if (!is_urgent && context_.now < next_write_time_) return next_write_time_;
  const size_t shard_count = std::max<size_t>(context_.directory.get_shards().size(), 1);
  const size_t accounts_per_interval = group_accounts_per_interval / shard_count;
  const size_t max_count = is_urgent ? urgent_accounts_per_round : max_intervals_per_write * accounts_per_interval;
  for (size_t empty_chunk_count = 0; written_count_ <= max_count && changes.has_changed_chunk();) {
    const size_t account_count =
        write_chunk(changes.take_changed_chunk().value_or(0), shard_revision, /*is_requested=*/false);
    written_count_ += account_count;
    if (account_count == 0 && ++empty_chunk_count == max_empty_chunks_per_poll) return context_.now + 1us;
  }
  const bool is_busy = std::exchange(written_count_, 0) > accounts_per_interval;
  const Duration period = is_busy ? max_intervals_per_write * write_interval : write_interval;
  // All shards write at the same times, so that their transactions share one request.
  next_write_time_ = context_.now + period - context_.now.time_since_epoch() % period;
  return no_deadline;
}

size_t AccountStore::write_chunk(uint32_t chunk_index, Revision shard_revision, bool is_requested) {
  AccountChunks parts;
  ledger::AccountChunk& chunk = parts[chunk_index];
  chunk.set_unattributed_count(unattributed_count_);
  for (uint32_t offset = 0; offset < account_chunk_size; ++offset) {
    FencedBundle* const bundle = fence_.find_bundle(BundleId{chunk_index * account_chunk_size + offset});
    if (bundle == nullptr) continue;
    ChangeLog<FencedBundle>::clear_ledger_flag(*bundle);
    const Account& account = bundle->counters.get_account();
    if (!account.is_empty()) *chunk.add_accounts() = make_account_record(bundle->id, account);
  }
  if (chunk.ByteSizeLong() == 0) return 0;
  const auto account_count = static_cast<size_t>(chunk.accounts_size());
  split_large_chunks(parts);
  for (const auto& [key_id, part] : parts) commit_part({chunk_index, key_id, is_requested}, part, shard_revision);
  return account_count;
}

void AccountStore::commit_part(PartWrite write, const ledger::AccountChunk& part, Revision shard_revision) {
  std::vector<std::pair<FencedBundle*, AccountUsage>> usages;
  for (const ledger::Account& record : part.accounts()) {
    FencedBundle* const bundle = fence_.find_bundle(BundleId{record.bundle_id()});
    usages.emplace_back(bundle, bundle->counters.get_account().compute_totals().get_usage());
  }
  const std::string key = make_account_prefix(fence_.get_shard_id()) + std::to_string(write.key_id);
  const auto handle_result = [this, write, usages](const TransactionResult& result) {
    --commit_count_;
    if (!result.is_applied) {
      if (result.current[0].revision != revisions_[write.key_id]) merge_parts({result.current.data(), 1});
      if (write.is_requested) requested_chunk_indexes_.insert(write.chunk_index);
      return fence_.get_changes().mark_chunk(write.chunk_index);
    }
    revisions_[write.key_id] = result.revision;
    if (context_.is_stopping && final_key_ids_.insert(write.key_id).second)
      context_.final_wait_start_time = context_.now;
    for (const auto& [bundle, usage] : usages) bundle->saved_usage = usage;
  };
  ++commit_count_;
  context_.store.commit_transaction(
      {{{key, revisions_[write.key_id]}, {make_shard_key(fence_.get_shard_id()), shard_revision}},
       {{key, part.SerializeAsString()}},
       /*is_deferrable=*/true},
      handle_result);
}

}  // namespace stackbond
