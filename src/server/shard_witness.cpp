#include "server/shard_witness.h"

#include "ledger/keys.h"

namespace stackbond {
namespace {

// The owners have given a new holder their copies of the accounts by then, so totals are compared with those.
constexpr int return_heartbeat_count = timing::resume_limit / 2 / witness::heartbeat_interval;
// The holder has replicated the returned counts by then.
constexpr int removal_heartbeat_count = return_heartbeat_count + timing::progress_timeout / witness::heartbeat_interval;
// Each holder compares the totals of all its recent predecessors, so these stay longer.
constexpr int total_removal_heartbeat_count = std::chrono::minutes(5) / witness::heartbeat_interval;
constexpr size_t max_returned_source_count = 4;
// Applies while a shard has no holder.
constexpr Duration max_count_age = std::chrono::hours(1);

}  // namespace

void ShardWitness::apply_shard_records(const WatchUpdate& update, TimePoint now) {
  for (const KeyValue& entry : update.entries) {
    ledger::ShardRecord record;
    const std::optional<uint32_t> shard_id = parse_key_id(entry.key);
    if (!shard_id || !record.ParseFromString(entry.value)) continue;
    apply_tenure(shards_[static_cast<ShardId>(*shard_id)], Incarnation{record.tenure()}, entry.revision, now);
  }
}

void ShardWitness::apply_tenure(Shard& shard, Incarnation tenure, Revision revision, TimePoint now) {
  if (revision <= shard.revision) return;
  shard.revision = revision;
  if (std::exchange(shard.tenure, tenure) == tenure) return;
  // An earlier process of this server may have granted a lease just before the first record was read.
  shard.earlier_grant_time = std::min(std::exchange(shard.grant_time, now), now);
  shard.holder_stream_id = {};
}

// Before the first read, an earlier process of this server may have voted for a later tenure than that of `notice`.
void ShardWitness::apply_notice(const witness::TenureNotice& notice, uint64_t cluster_id, TimePoint now) {
  const auto entry = shards_.find(notice.shard_id);
  if (entry == shards_.end() || entry->second.revision == 0 || cluster_id == 0 || notice.cluster_id != cluster_id)
    return;
  apply_tenure(entry->second, notice.tenure, static_cast<Revision>(notice.revision), now);
}

bool ShardWitness::handle_message(StreamId stream_id, SecureStream& stream, ByteView message, uint64_t cluster_id,
                                  TimePoint now) {
  return witness::Records::parse_message(message, [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, witness::Heartbeat>) handle_heartbeat(stream_id, stream, record, now);
    if constexpr (std::is_same_v<Record, witness::Counts>) keep_counts(record, now);
    if constexpr (std::is_same_v<Record, witness::TenureNotice>) apply_notice(record, cluster_id, now);
  });
}

void ShardWitness::handle_heartbeat(StreamId stream_id, SecureStream& stream, const witness::Heartbeat& heartbeat,
                                    TimePoint now) {
  const auto renew_counts = [now](Shard& shard, Incarnation source) {
    const auto entry = shard.counts_by_source.find(source);
    if (entry == shard.counts_by_source.end()) return;
    entry->second.source_time = now;
    entry->second.holder_heartbeat_count = 0;
  };
  stream.send_message(witness::Records::encode_message(grant_leases(heartbeat, now)));
  for (auto& [shard_id, shard] : shards_) {
    if (!heartbeat.is_count_keeper) shard.counts_by_source.erase(heartbeat.sender);
    renew_counts(shard, heartbeat.sender);
    std::erase_if(shard.counts_by_source,
                  [&](const auto& entry) { return now - entry.second.source_time > max_count_age; });
  }
  for (const witness::HeldShard& held : heartbeat.shards) {
    Shard& shard = shards_[held.shard_id];
    if (held.tenure != shard.tenure || held.first_tenure == Incarnation{}) continue;
    renew_counts(shard, held.first_tenure);
    return_counts(held.shard_id, shard, stream_id, stream);
    remove_returned_counts(shard);
  }
}

witness::Answer ShardWitness::grant_leases(const witness::Heartbeat& heartbeat, TimePoint now) {
  std::vector<ShardId> refused_ids;
  for (const witness::HeldShard& held : heartbeat.shards) {
    Shard& shard = shards_[held.shard_id];
    if (held.tenure != shard.tenure) {
      if (shard.tenure != Incarnation{}) refused_ids.push_back(held.shard_id);
      continue;
    }
    shard.accounted_unix_ms = std::max(shard.accounted_unix_ms, held.accounted_unix_ms);
    shard.grant_time = now;
  }
  witness::Answer answer{heartbeat.send_time};
  const auto get_age = [now](TimePoint time) { return static_cast<uint64_t>((now - time).count()); };
  for (const auto& [shard_id, shard] : shards_) {
    const bool is_silent = shard.grant_time <= now - timing::silence_timeout;
    if (shard.grant_time != now && !is_silent && std::ranges::count(refused_ids, shard_id) == 0) continue;
    answer.votes.push_back({shard_id, shard.tenure, get_age(shard.grant_time), get_age(shard.earlier_grant_time),
                            shard.accounted_unix_ms});
  }
  answer.needs_tenure_notice = !refused_ids.empty();
  return answer;
}

void ShardWitness::keep_counts(const witness::Counts& record, TimePoint now) {
  KeptCounts& kept = shards_[record.shard_id].counts_by_source[record.source];
  if (record.version < kept.version) return;
  if (record.version > std::exchange(kept.version, record.version)) kept.counts.clear();
  kept.kind = record.kind;
  kept.source_time = now;
  kept.holder_heartbeat_count = 0;
  for (const auto& [bundle_id, packet_count] : record.counts) {
    uint64_t& count = kept.counts[bundle_id];
    count = std::max(count, packet_count);
  }
}

// Silence is measured in the holder's heartbeats, so it does not count while this server is paused or cut off.
void ShardWitness::return_counts(ShardId shard_id, Shard& shard, StreamId stream_id, SecureStream& stream) {
  const bool is_new_connection = std::exchange(shard.holder_stream_id, stream_id) != stream_id;
  for (auto& [source, kept] : shard.counts_by_source) {
    kept.holder_heartbeat_count = is_new_connection ? 0 : kept.holder_heartbeat_count + 1;
    // Empty counts go first, so that the holder ignores an older version from a witness that has missed them.
    if (kept.holder_heartbeat_count != (kept.counts.empty() ? return_heartbeat_count / 2 : return_heartbeat_count))
      continue;
    // The entries of one bundle are adjacent, so that the holder reads them together.
    std::vector<std::pair<BundleId, uint64_t>> sorted_counts(kept.counts.begin(), kept.counts.end());
    std::ranges::sort(sorted_counts, {}, [](const auto& entry) { return witness::parse_total_key(entry.first); });
    witness::send_counts({shard_id, kept.kind, source, kept.version}, sorted_counts, stream);
  }
}

void ShardWitness::remove_returned_counts(Shard& shard) {
  std::erase_if(shard.counts_by_source, [](const auto& entry) {
    const bool is_total = entry.second.kind == witness::CountKind::total;
    return entry.second.holder_heartbeat_count == (is_total ? total_removal_heartbeat_count : removal_heartbeat_count);
  });
  std::vector<std::pair<TimePoint, Incarnation>> returned_sources;
  for (const auto& [source, kept] : shard.counts_by_source) {
    if (kept.holder_heartbeat_count >= removal_heartbeat_count) returned_sources.emplace_back(kept.source_time, source);
  }
  if (returned_sources.size() > max_returned_source_count)
    shard.counts_by_source.erase(std::ranges::min(returned_sources).second);
}

}  // namespace stackbond
