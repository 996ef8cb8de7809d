#include "server/shard_witness.h"

#include "ledger/keys.h"
#include "ledger/shard_layout.h"

namespace stackbond {
namespace {

// Counts in the holder's heartbeats, so it does not pass while this server is paused or cut off.
constexpr int removal_heartbeat_count = witness::count_retention_time / witness::heartbeat_interval;
constexpr size_t max_source_count = 16;
// Merging them takes the holder's thread about a millisecond.
constexpr size_t max_accounts_per_heartbeat = 1024;
// Applies while a shard has no holder.
constexpr Duration max_count_age = std::chrono::hours(1);
// The clock rates differ by less than 4%.
constexpr int clock_drift_divisor = 25;

bool is_sender_shard(const witness::Heartbeat& heartbeat, ShardId shard_id) {
  return get_thread_index(shard_id, std::max(heartbeat.thread_count, 1U)) == heartbeat.thread_index;
}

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
  heartbeat_time_ = now;
  if (!heartbeat.is_unusable) usable_gateway_time_ = now;
  stream.send_message(witness::Records::encode_message(grant_leases(heartbeat, now)));
  for (auto& [shard_id, shard] : shards_) {
    if (!is_sender_shard(heartbeat, shard_id)) continue;
    std::erase_if(shard.counts_by_source, [&](const auto& entry) {
      return now - entry.second.source_time > max_count_age ||
             entry.second.holder_heartbeat_count >= removal_heartbeat_count;
    });
  }
  for (const witness::HeldShard& held : heartbeat.shards) {
    Shard& shard = shards_[held.shard_id];
    if (held.tenure == shard.tenure) return_counts(held.shard_id, shard, heartbeat.sender, stream_id, stream);
  }
}

// A heartbeat may have waited in the network, or during a pause of this server.
TimePoint ShardWitness::estimate_send_time(const witness::Heartbeat& heartbeat, TimePoint now) {
  const Duration offset = now.time_since_epoch() - Duration(heartbeat.send_time);
  const auto [entry, is_new] = sender_clocks_.try_emplace(heartbeat.sender, SenderClock{offset, now});
  SenderClock& clock = entry->second;
  clock = {std::min(offset, clock.offset + (now - clock.receive_time) / clock_drift_divisor), now};
  if (is_new) {
    std::erase_if(sender_clocks_,
                  [&](const auto& other) { return now - other.second.receive_time > witness::count_retention_time; });
  }
  return now - offset + clock.offset;
}

void ShardWitness::record_accounted_time(Shard& shard, uint64_t unix_ms, const witness::Heartbeat& heartbeat,
                                         TimePoint send_time) {
  if (unix_ms == 0) return;
  const uint64_t send_unix_ms = heartbeat.send_unix_ms.value;
  const TimePoint time =
      send_unix_ms != 0 ? send_time - static_cast<int64_t>(send_unix_ms - unix_ms) * 1ms : distant_past;
  if (send_unix_ms != 0 ? time < shard.accounted_time : unix_ms < shard.accounted_unix_ms) return;
  shard.accounted_unix_ms = unix_ms;
  shard.accounted_time = time;
}

// Wall clocks that agree within the error of the conversion are more exact than it.
uint64_t ShardWitness::convert_accounted_time(const Shard& shard, const witness::Heartbeat& heartbeat,
                                              TimePoint send_time) {
  if (heartbeat.send_unix_ms.value == 0 || shard.accounted_time == distant_past) return shard.accounted_unix_ms;
  const Duration age = send_time - shard.accounted_time;
  const Duration drift = std::chrono::abs(age) / clock_drift_divisor;
  const Duration wall_age = static_cast<int64_t>(heartbeat.send_unix_ms.value - shard.accounted_unix_ms) * 1ms;
  if (std::chrono::abs(wall_age - age) <= drift + timing::heartbeat_interval) return shard.accounted_unix_ms;
  return heartbeat.send_unix_ms.value - (age + drift) / 1ms;
}

witness::Answer ShardWitness::grant_leases(const witness::Heartbeat& heartbeat, TimePoint now) {
  const TimePoint send_time = estimate_send_time(heartbeat, now);
  std::vector<ShardId> refused_ids;
  for (const witness::HeldShard& held : heartbeat.shards) {
    Shard& shard = shards_[held.shard_id];
    if (held.tenure != shard.tenure) {
      if (shard.tenure != Incarnation{}) refused_ids.push_back(held.shard_id);
      continue;
    }
    record_accounted_time(shard, held.accounted_unix_ms, heartbeat, send_time);
    shard.grant_time = now;
  }
  witness::Answer answer{heartbeat.send_time};
  const auto get_age = [now](TimePoint time) { return static_cast<uint64_t>((now - time).count()); };
  for (const auto& [shard_id, shard] : shards_) {
    if (!is_sender_shard(heartbeat, shard_id)) continue;
    const bool is_silent = shard.grant_time <= now - timing::silence_timeout;
    if (shard.grant_time != now && !is_silent && std::ranges::count(refused_ids, shard_id) == 0) continue;
    answer.votes.push_back({shard_id, shard.tenure, get_age(shard.grant_time), get_age(shard.earlier_grant_time),
                            convert_accounted_time(shard, heartbeat, send_time)});
  }
  answer.needs_tenure_notice = !refused_ids.empty();
  return answer;
}

void ShardWitness::keep_counts(const witness::Counts& record, TimePoint now) {
  std::map<Incarnation, KeptCounts>& sources = shards_[record.shard_id].counts_by_source;
  if (sources.size() == max_source_count && !sources.contains(record.source))
    sources.erase(std::ranges::min_element(sources, {}, [](const auto& entry) { return entry.second.source_time; }));
  KeptCounts& kept = sources[record.source];
  // The source repeats its accounts on a new connection.
  if (record.number < kept.number) return;
  kept.number = record.number;
  kept.source_time = now;
  kept.holder_heartbeat_count = 0;
  for (const auto& [bundle_id, bytes] : record.accounts) {
    KeptAccount& account = kept.accounts[bundle_id];
    account.bytes = bytes;
    if (!std::exchange(account.is_unsent, true)) kept.unsent_ids.push_back(bundle_id);
  }
}

void ShardWitness::return_counts(ShardId shard_id, Shard& shard, Incarnation holder, StreamId stream_id,
                                 SecureStream& stream) {
  const bool is_new_connection = std::exchange(shard.holder_stream_id, stream_id) != stream_id;
  size_t budget = max_accounts_per_heartbeat;
  for (auto& [source, kept] : shard.counts_by_source) {
    kept.holder_heartbeat_count = is_new_connection ? 0 : kept.holder_heartbeat_count + 1;
    if (source == holder) continue;
    if (is_new_connection) {
      for (auto& [bundle_id, account] : kept.accounts) {
        if (!std::exchange(account.is_unsent, true)) kept.unsent_ids.push_back(bundle_id);
      }
      // The order of the hash table differs between runs.
      std::ranges::sort(kept.unsent_ids);
    }
    witness::CountWriter writer(shard_id, source, kept.number, stream);
    for (; budget > 0 && !kept.unsent_ids.empty(); --budget, kept.unsent_ids.pop_front()) {
      KeptAccount& account = kept.accounts.at(kept.unsent_ids.front());
      account.is_unsent = false;
      writer.add_account(kept.unsent_ids.front(), account.bytes);
    }
    writer.flush();
  }
}

}  // namespace stackbond
