#pragma once

// What a restore merges: the copies of the ledger's keys in a backup, at members, and at running processes.

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"
#include "restore/account_merge.h"
#include "wire/management.pb.h"

namespace stackbond {

// One source's keys of the group: servers, gateways, shards, drains, policies, pools, tombstones and the lineage.
struct GroupCopy {
  enum class Source : uint8_t { backup, member, process };

  std::map<std::string, KeyValue> entries;
  // That of the lineage.
  uint64_t generation = 0;
  // The ledger had these keys under group_prefix at this revision. 0 if it is unknown.
  Revision revision = 0;
  // A backup of release 0.3.0 or an earlier one.
  bool is_legacy = false;
  Source source = Source::backup;
  // For messages.
  std::string name;

  // Returns the value of `key`, which is empty if this copy lacks it.
  [[nodiscard]] std::string_view get_value(std::string_view key) const;
  // Omits the stamps under lineage_page_prefix. Throws std::runtime_error if the record is malformed.
  [[nodiscard]] ledger::LineageRecord parse_lineage() const;
};

GroupCopy make_group_copy(const management::CachedSettings& settings);

struct BundleCopy {
  enum class Kind : uint8_t {
    // From a gateway's fence: the epoch and the addresses, without stamps.
    fence,
    // From a process: the record or its notice.
    cache,
    // From a backup or a member, which also have the history that has led to it.
    ledger
  };

  Kind kind = Kind::cache;
  uint64_t generation = 0;
  // The ledger had `record` at this revision.
  Revision revision = 0;
  // A serialized ledger.BundleRecord.
  std::string record;
};

// The result of a restore does not depend on the order in which sources are added.
struct CopySet {
  // Adds a key of a backup or of a member to this set or to `source`. The keys under group_prefix must come first.
  // Ignores a key that is not merged (key_rules.h), and the other keys of a source that is not of the backup's ledger.
  void add_ledger_entry(KeyValue entry, GroupCopy& source);
  // `generation` is that of the process.
  void add_cached_record(const management::CachedRecord& cached, uint64_t generation);

  // The backup first.
  std::vector<GroupCopy> groups;
  // Equal copies of one generation are stored once.
  std::map<BundleId, std::vector<BundleCopy>> bundles;
  AccountMerge accounts;
  // The subscribers of the backup, in ascending order.
  std::vector<BundleId> backup_ids;
};

}  // namespace stackbond
