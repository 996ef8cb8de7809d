#include "server/shard_witness.h"

#include "ledger/keys.h"

namespace stackbond {
namespace {

// The owners have given a new holder their copies of the accounts by then, so totals are compared with those.
constexpr int return_heartbeat_count = timing::resume_limit / 2 / witness::heartbeat_interval;
// The holder has replicated the returned counts by then.
constexpr int removal_heartbeat_count = return_heartbeat_count + timing::progress_timeout / witness::heartbeat_interval;
// Applies while a shard has no holder.
constexpr Duration max_count_age = std::chrono::hours(1);

}  // namespace

void ShardWitness::apply_shard_records(const WatchUpdate& update) {
  for (const KeyValue& entry : update.entries) {
    ledger::ShardRecord record;
    const std::optional<uint32_t> shard_id = parse_key_id(entry.key);
    if (!shard_id || !record.ParseFromString(entry.value)) continue;
    shards_[static_cast<ShardId>(*shard_id)].tenure = Incarnation{record.tenure()};
  }
}

bool ShardWitness::handle_message(StreamId stream_id, SecureStream& stream, ByteView message, TimePoint now) {
  return witness::Records::parse_message(message, [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, witness::Heartbeat>) handle_heartbeat(stream_id, stream, record, now);
    if constexpr (std::is_same_v<Record, witness::Counts>) keep_counts(record, now);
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
  stream.send_message(witness::Records::encode_message(witness::Answer{heartbeat.send_time}));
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
  }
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
    if (kept.holder_heartbeat_count != return_heartbeat_count) continue;
    const std::map<BundleId, uint64_t> sorted_counts(kept.counts.begin(), kept.counts.end());
    witness::send_counts({shard_id, kept.kind, source, kept.version}, sorted_counts, stream);
  }
  std::erase_if(shard.counts_by_source,
                [](const auto& entry) { return entry.second.holder_heartbeat_count == removal_heartbeat_count; });
}

}  // namespace stackbond
