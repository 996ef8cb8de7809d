#pragma once

#include <thread>
#include <vector>

#include "base/ids.h"
#include "lab/deployment/deployment_options.h"
#include "lab/hosts/host_record.h"

namespace stackbond::lab {

// The ledger named the first owner of an epoch.
struct OwnerCommit {
  int64_t time_us = 0;
  BundleId bundle_id{};
  Epoch epoch{};
};

struct Eviction {
  int64_t time_us = 0;
  ServerId server_id{};
};

struct OwnershipChanges {
  std::vector<OwnerCommit> commits;
  std::vector<Eviction> evictions;
};

// Records when a watch reports the commits of owners and the evictions.
class OwnershipWatcher {
 public:
  // `options` must outlive the watcher.
  explicit OwnershipWatcher(const DeploymentOptions& options);

  // Stops the watch. The times count from `start_time`.
  OwnershipChanges take_changes(TimePoint start_time);

 private:
  OwnershipChanges changes_;
  std::jthread thread_;
};

// NOLINTBEGIN(readability-identifier-naming)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OwnerCommit, time_us, bundle_id, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Eviction, time_us, server_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OwnershipChanges, commits, evictions)
// NOLINTEND(readability-identifier-naming)

}  // namespace stackbond::lab
