#include "gateway/counters/account_store.h"

#include <spdlog/spdlog.h>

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

template <typename Enum, typename Field>
void read_counters(const Field& field, Counters<Enum>& counters) {
  std::copy_n(field.begin(), std::min<size_t>(field.size(), counters.values.size()), counters.values.begin());
}

PacketCounts read_counts(const ledger::PacketCounts& record) {
  PacketCounts counts{record.delivered(), record.delivered_bytes(), record.queue_dropped()};
  read_counters(record.undelivered(), counts.undelivered);
  return counts;
}

// The result excludes the record's `held_count`.
BundleAccount read_account(const ledger::Account& record) {
  BundleAccount::State state{.handed_count = record.handed_count(),
                             .session_id = SessionId{record.session_id()},
                             .position = record.position(),
                             .closed_up = read_counts(record.closed_up()),
                             .closed_down = read_counts(record.closed_down()),
                             .dropped_before_term = record.dropped_count(),
                             .sent_bytes_in_term = record.sent_bytes(),
                             .owner_failure_count = record.owner_failure_count(),
                             .report = {.delivered_count = record.site_delivered_count(),
                                        .passed_count = record.site_passed_count(),
                                        .gap_timeout_count = record.site_gap_timeout_count(),
                                        .queue_dropped_count = record.site_queue_dropped_count()}};
  read_counters(record.gateway_counts(), state.gateway_counts);
  uint64_t& unconfirmed_count = state.gateway_counts[GatewayEvent::unconfirmed];
  unconfirmed_count -= std::min(unconfirmed_count, record.held_count());
  return BundleAccount(std::move(state));
}

void write_source(const standby::SourceState& state, ledger::CountSource& record) {
  record.set_source(to_underlying(state.source));
  record.set_report_number(state.report_number);
  record.set_version(state.version);
  for (const auto& [bundle_id, packet_count] : state.counts) {
    record.add_bundle_ids(to_underlying(bundle_id));
    record.add_packet_counts(packet_count);
  }
}

standby::SourceState read_source(const ledger::CountSource& record) {
  standby::SourceState state{Incarnation{record.source()}, record.report_number(), record.version()};
  for (int index = 0; index < std::min(record.bundle_ids_size(), record.packet_counts_size()); ++index)
    state.counts.push_back({BundleId{record.bundle_ids(index)}, record.packet_counts(index)});
  return state;
}

}  // namespace

ledger::Account make_account_record(const standby::BundleState& state) {
  static_assert(ChangeLog<FencedBundle>::chunk_size == account_chunk_size);
  ledger::Account account;
  account.set_bundle_id(to_underlying(state.bundle_id));
  account.set_sequence_error_count(state.sequence_error_count);
  account.set_read_count(state.read_count);
  account.set_is_incomplete(state.account.is_incomplete());
  account.set_held_count(state.held_count);
  // A checkpoint is read only after this gateway has ended, and its queued packets with it.
  BundleAccount::State saved_state = state.account.get_state();
  saved_state.gateway_counts[GatewayEvent::unconfirmed] += state.held_count;
  write_account(saved_state, account);
  return account;
}

void AccountStore::start_tenure(bool is_loading) {
  watch_.reset();
  unmerged_chunks_.reset();
  if (is_loading) return;
  watch_.emplace(context_.store, make_account_prefix(shard_id_), [this](WatchUpdate update) {
    if (!unmerged_chunks_) unmerged_chunks_ = std::move(update.entries);
  });
}

std::optional<ledger::AccountChunk> AccountStore::read_chunk(const KeyValue& entry) {
  const auto chunk_index = parse_key_id(entry.key);
  if (chunk_index) revisions_[*chunk_index] = entry.revision;
  ledger::AccountChunk chunk;
  if (chunk_index && chunk.ParseFromString(entry.value)) return chunk;
  spdlog::error("ignoring a malformed account record: key={}", entry.key);
  return std::nullopt;
}

void AccountStore::load_chunk(const KeyValue& entry, Incarnation first_tenure, Replicator& replicator) {
  const std::optional<ledger::AccountChunk> chunk = read_chunk(entry);
  if (!chunk) return;
  EpochFence& fence = replicator.get_fence();
  fence.set_unattributed_count(std::max(fence.get_unattributed_count(), chunk->unattributed_count()));
  for (const ledger::CountSource& source : chunk->sources()) reporter_.import_source(read_source(source));
  const bool is_current = first_tenure != Incarnation{} && Incarnation{chunk->first_tenure()} == first_tenure;
  for (const ledger::Account& account : chunk->accounts()) {
    const standby::BundleState state{.bundle_id = BundleId{account.bundle_id()},
                                     .held_count = account.held_count(),
                                     .read_count = account.read_count(),
                                     .sequence_error_count = account.sequence_error_count(),
                                     .account = read_account(account)};
    replicator.import_bundle(state, is_current && !account.is_incomplete());
    fence.find_bundle(state.bundle_id)->saved_usage = AccountUsage(state.account);
  }
}

void AccountStore::merge_next_chunk(EpochFence& fence) {
  if (unmerged_chunks_->empty()) return watch_.reset();
  const ledger::AccountChunk chunk = read_chunk(unmerged_chunks_->back()).value_or(ledger::AccountChunk());
  unmerged_chunks_->pop_back();
  for (const ledger::Account& account : chunk.accounts()) {
    FencedBundle* const bundle = fence.find_bundle(BundleId{account.bundle_id()});
    if (bundle == nullptr) continue;
    const BundleAccount checkpoint = read_account(account);
    bundle->account.merge_checkpoint(checkpoint);
    bundle->saved_usage = AccountUsage(checkpoint);
    bundle->mark_changed();
  }
}

void AccountStore::request_write(BundleId bundle_id) {
  requested_chunk_indexes_.insert(to_underlying(bundle_id) / account_chunk_size);
}

TimePoint AccountStore::poll(Replicator& replicator, Revision shard_revision, bool is_urgent) {
  if (!is_merged()) {
    if (!unmerged_chunks_) return no_deadline;
    merge_next_chunk(replicator.get_fence());
    return context_.now + 1us;
  }
  for (const uint32_t chunk_index : std::exchange(failed_chunk_indexes_, {}))
    replicator.mark_chunk_changed(chunk_index);
  if (commit_count_ > 0) return no_deadline;
  for (size_t count = 0; count < requested_accounts_per_round && !requested_chunk_indexes_.empty();) {
    const uint32_t chunk_index = requested_chunk_indexes_.extract(requested_chunk_indexes_.begin()).value();
    count += write_chunk(chunk_index, replicator, shard_revision, /*is_requested=*/true);
  }
  if (commit_count_ > 0 || !replicator.has_changed_chunk()) return no_deadline;
  if (!is_urgent && context_.now < next_write_time_) return next_write_time_;
  const size_t shard_count = std::max<size_t>(context_.directory.get_shards().size(), 1);
  const size_t accounts_per_interval = group_accounts_per_interval / shard_count;
  const size_t max_count = is_urgent ? urgent_accounts_per_round : max_intervals_per_write * accounts_per_interval;
  for (size_t empty_chunk_count = 0; written_count_ <= max_count && replicator.has_changed_chunk();) {
    const size_t account_count =
        write_chunk(replicator.take_changed_chunk().value_or(0), replicator, shard_revision, /*is_requested=*/false);
    written_count_ += account_count;
    if (account_count == 0 && ++empty_chunk_count == max_empty_chunks_per_poll) return context_.now + 1us;
  }
  const bool is_busy = std::exchange(written_count_, 0) > accounts_per_interval;
  const Duration period = is_busy ? max_intervals_per_write * write_interval : write_interval;
  // All shards write at the same times, so that their transactions share one request.
  next_write_time_ = context_.now + period - context_.now.time_since_epoch() % period;
  return no_deadline;
}

size_t AccountStore::write_chunk(uint32_t chunk_index, Replicator& replicator, Revision shard_revision,
                                 bool is_requested) {
  EpochFence& fence = replicator.get_fence();
  ledger::AccountChunk chunk;
  chunk.set_unattributed_count(fence.get_unattributed_count());
  std::vector<std::pair<BundleId, AccountUsage>> usages;
  replicator.export_chunk(chunk_index, [&](const standby::BundleState& state) {
    *chunk.add_accounts() = make_account_record(state);
    usages.emplace_back(state.bundle_id, state.account);
  });
  if (chunk.ByteSizeLong() == 0) return 0;
  const uint32_t first_id = chunk_index * account_chunk_size;
  for (const auto& source :
       reporter_.list_recent_sources(BundleId{first_id}, BundleId{first_id + account_chunk_size - 1}))
    write_source(source, *chunk.add_sources());
  chunk.set_first_tenure(to_underlying(replicator.get_first_tenure()));
  const std::string key = make_account_prefix(shard_id_) + std::to_string(chunk_index);
  const auto handle_result = [this, &fence, chunk_index, is_requested, usages](const TransactionResult& result) {
    --commit_count_;
    revisions_[chunk_index] = result.is_applied ? result.revision : result.current[0].revision;
    if (!result.is_applied) {
      if (is_requested) requested_chunk_indexes_.insert(chunk_index);
      return failed_chunk_indexes_.push_back(chunk_index);
    }
    for (const auto& [bundle_id, usage] : usages) {
      if (FencedBundle* const bundle = fence.find_bundle(bundle_id)) bundle->saved_usage = usage;
    }
  };
  ++commit_count_;
  context_.store.commit_transaction({{{key, revisions_[chunk_index]}, {make_shard_key(shard_id_), shard_revision}},
                                     {{key, chunk.SerializeAsString()}},
                                     /*is_deferrable=*/true},
                                    handle_result);
  return static_cast<size_t>(chunk.accounts_size());
}

}  // namespace stackbond
