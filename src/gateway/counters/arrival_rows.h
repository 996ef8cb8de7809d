#pragma once

#include <map>

#include "gateway/counters/count_archive.h"
#include "gateway/forwarding/epoch_fence.h"

namespace stackbond {

// Counts the packets that a gateway's previous process had not read or not reported when it ended. Its kernel has
// counted them. Each process leaves in the CountArchive the row to which its successor adds that count.
class ArrivalRows {
 public:
  // Adds the previous process's counts to `fence`. `name` is the one that it had used.
  ArrivalRows(CountArchive& archive, std::string name, EpochFence& fence);

  // Call it for each bundle whose account is reported, and then save_rows().
  void add_bundle(FencedBundle& bundle);
  void save_rows();

 private:
  struct Row {
    BundleId bundle_id{};
    RowKey key;
    uint64_t read_total = 0;
    STACKBOND_FIELDS(bundle_id, key, read_total);
  };

  CountArchive& archive_;
  const CounterWriter& writer_;
  std::string name_;
  // The latest of each bundle, and with the identifier 0 the one for a bundle without any. The archive has
  // `archived_count_` rows, of which the later ones replace the earlier.
  std::map<BundleId, Row> rows_;
  size_t archived_count_ = 0;
  std::vector<Row> unsaved_rows_;
};

}  // namespace stackbond
