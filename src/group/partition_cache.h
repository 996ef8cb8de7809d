#pragma once

#include <array>
#include <functional>
#include <map>

#include "group/directory.h"
#include "group/versioned_record.h"
#include "ledger/keys.h"

namespace stackbond {

// The first- and the second-ranked coordinator of a partition; no_server where the group has too few members.
using Coordinators = std::array<ServerId, 2>;

// Ranks the members for each partition by rendezvous hashing, and watches the bundle records of the partitions for
// which this server is a coordinator.
class PartitionCache {
 public:
  using RecordHandler = std::function<void(BundleId, const VersionedRecord&)>;

  PartitionCache(ControlContext& context, const Directory& directory, RecordHandler handle_record_change)
      : context_(context), directory_(directory), handle_record_change_(std::move(handle_record_change)) {}

  void handle_directory_change();

  [[nodiscard]] const Coordinators& get_coordinators(BundleId bundle_id) const {
    return coordinators_[get_partition_index(bundle_id)];
  }
  // Returns whether this server has the records of the bundle's partition.
  [[nodiscard]] bool is_loaded(BundleId bundle_id) const;
  [[nodiscard]] const VersionedRecord* find_record(BundleId bundle_id) const;
  void visit_records(const RecordHandler& visit_record) const;
  // Counts the records of the partitions for which this server is ranked first.
  void fill_census(management::BundleCensus& census) const;

 private:
  struct Partition {
    WatchId watch_id{};
    // Distinguishes the updates of this watch from those of a cancelled one.
    uint64_t generation = 0;
    bool is_loaded = false;
    std::map<BundleId, VersionedRecord> records;
  };

  void start_watch(PartitionIndex index);
  void handle_update(Partition& partition, const WatchUpdate& update);
  void log_epoch_change(BundleId bundle_id, const ledger::BundleRecord& previous, const VersionedRecord& current);

  ControlContext& context_;
  const Directory& directory_;
  RecordHandler handle_record_change_;
  // The servers from which `coordinators_` was computed.
  std::vector<ServerId> ranked_ids_;
  std::array<Coordinators, partition_count> coordinators_{};
  std::map<PartitionIndex, Partition> partitions_;
  uint64_t last_generation_ = 0;
};

}  // namespace stackbond
