#include "group/partition_cache.h"

#include <spdlog/spdlog.h>

#include "ledger/bundle_state.h"
#include "ledger/site_tallies.h"
#include "wire/management.pb.h"

namespace stackbond {
namespace {

Coordinators rank_coordinators(PartitionIndex index, const std::vector<ServerId>& server_ids) {
  using Candidate = std::pair<uint64_t, ServerId>;
  Candidate first;
  Candidate second;
  for (const ServerId server_id : server_ids) {
    const Candidate candidate{mix_bits(uint64_t{index} << 16 | to_underlying(server_id)), server_id};
    second = std::max(second, std::min(first, candidate));
    first = std::max(first, candidate);
  }
  return {first.second, second.second};
}

}  // namespace

void PartitionCache::handle_directory_change() {
  if (std::exchange(ranked_ids_, directory_.get_active_ids()) == directory_.get_active_ids()) return;
  for (PartitionIndex index = 0; index < partition_count; ++index) {
    const Coordinators& coordinators = coordinators_[index] = rank_coordinators(index, directory_.get_active_ids());
    const bool is_coordinator = coordinators[0] == context_.self_id || coordinators[1] == context_.self_id;
    const auto entry = partitions_.find(index);
    if (is_coordinator && entry == partitions_.end()) {
      start_watch(index);
    } else if (!is_coordinator && entry != partitions_.end()) {
      context_.cancel_watch(entry->second.watch_id);
      partitions_.erase(entry);
    }
  }
}

bool PartitionCache::is_loaded(BundleId bundle_id) const {
  const auto entry = partitions_.find(get_partition_index(bundle_id));
  return entry != partitions_.end() && entry->second.is_loaded;
}

const VersionedRecord* PartitionCache::find_record(BundleId bundle_id) const {
  const auto partition = partitions_.find(get_partition_index(bundle_id));
  if (partition == partitions_.end()) return nullptr;
  const auto entry = partition->second.records.find(bundle_id);
  return entry == partition->second.records.end() ? nullptr : &entry->second;
}

void PartitionCache::visit_records(const RecordHandler& visit_record) const {
  for (const auto& [index, partition] : partitions_) {
    for (const auto& [bundle_id, record] : partition.records) visit_record(bundle_id, record);
  }
}

void PartitionCache::start_watch(PartitionIndex index) {
  Partition& partition = partitions_[index];
  partition.generation = ++last_generation_;
  partition.watch_id = context_.start_watch(
      make_partition_prefix(index), [this, index, generation = partition.generation](const WatchUpdate& update) {
        const auto entry = partitions_.find(index);
        if (entry != partitions_.end() && entry->second.generation == generation) handle_update(entry->second, update);
      });
}

void PartitionCache::handle_update(Partition& partition, const WatchUpdate& update) {
  if (update.is_snapshot) partition.records.clear();
  partition.is_loaded = true;
  for (const KeyValue& entry : update.entries) {
    const auto id = parse_key_id(entry.key);
    VersionedRecord versioned{.revision = entry.revision};
    if (!id || !versioned.record.ParseFromString(entry.value)) {
      spdlog::error("ignoring a malformed bundle record key={}", entry.key);
    } else if (entry.revision == 0) {
      partition.records.erase(BundleId{*id});
    } else {
      VersionedRecord& stored = partition.records[BundleId{*id}];
      if (stored.revision != 0) log_epoch_change(BundleId{*id}, stored.record, versioned);
      handle_record_change_(BundleId{*id}, stored = std::move(versioned));
    }
  }
}

void PartitionCache::log_epoch_change(BundleId bundle_id, const ledger::BundleRecord& previous,
                                      const VersionedRecord& current) {
  const Member* member = directory_.find_member(ServerId(previous.owner_id()));
  const bool has_left = member != nullptr && member->record.has_left();
  const auto reason =
      classify_epoch_change(previous, current.record, !has_left && !directory_.has_active_owner(previous));
  if (!reason) return;
  context_.epoch_log.record_change({bundle_id, Epoch{current.record.epoch()}, ServerId(current.record.owner_id()),
                                    ServerId(previous.owner_id()), *reason, context_.now, current.revision},
                                   /*is_counted=*/get_coordinators(bundle_id)[0] == context_.self_id);
}

void PartitionCache::fill_census(management::BundleCensus& census) const {
  Counters<BundleState> counts;
  size_t address_count = 0;
  SiteTallies tallies;
  for (const auto& [index, partition] : partitions_) {
    if (!partition.is_loaded || coordinators_[index][0] != context_.self_id) continue;
    census.add_partition_indexes(index);
    for (const auto& [bundle_id, versioned] : partition.records) {
      const BundleState state = classify_bundle(versioned.record, directory_.has_active_owner(versioned.record));
      ++counts[state];
      if (is_expired(state, versioned.record)) census.set_expired_bundle_count(census.expired_bundle_count() + 1);
      address_count += count_bound_addresses(versioned.record);
      tallies.add_record(versioned.record, state);
    }
  }
  counts.add_to_map(*census.mutable_bundle_counts());
  tallies.fill_census(census);
  census.set_bound_address_count(static_cast<uint32_t>(address_count));
}

}  // namespace stackbond
