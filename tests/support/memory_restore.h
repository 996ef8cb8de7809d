#pragma once

// The steps of `ledger restore` on copies in memory.

#include <algorithm>

#include "ledger/keys.h"
#include "restore/key_transfer.h"
#include "restore/ledger_identity.h"
#include "restore/merge_copies.h"
#include "tests/support/memory_archive.h"
#include "tests/support/memory_store.h"

namespace stackbond {

// A backup, or a member's saved keys.
struct LedgerCopy {
  std::vector<KeyValue> entries;
  Revision revision = 0;
  bool is_legacy = false;
};

struct RestoredLedger {
  // Stores the keys in the empty `store`.
  void fill_store(MemoryStore& store) const {
    for (const auto& [key, value] : values) store.write_key(key, value);
    store.write_key(std::string(lineage_key), merge.lineage.SerializeAsString());
  }

  std::map<std::string, std::string> values;
  MergeResult merge;
};

struct MemoryRestore {
  [[nodiscard]] RestoredLedger run_restore(uint64_t generation, const ChangeStamp& stamp) {
    RestoredLedger result;
    const EntryVisitor write_entry = [&](const KeyValue& entry) { result.values.try_emplace(entry.key, entry.value); };
    CopySet copies;
    std::vector<GroupCopy> checked_copies;
    std::vector<const LedgerCopy*> sources;
    for (LedgerCopy& source : ledgers) {
      std::stable_partition(source.entries.begin(), source.entries.end(),
                            [](const KeyValue& entry) { return entry.key.starts_with(group_prefix); });
      GroupCopy& group =
          copies.groups.emplace_back(GroupCopy{.revision = source.revision, .is_legacy = source.is_legacy});
      if (!sources.empty()) group.source = GroupCopy::Source::member;
      for (const KeyValue& entry : source.entries) copies.add_ledger_entry(entry, group);
      checked_copies.push_back(group);
      is_foreign_copy(copies.groups.front(), group) ? copies.groups.pop_back() : sources.push_back(&source);
    }
    for (const management::RecordPage& page : pages) {
      const GroupCopy& copy = checked_copies.emplace_back(make_group_copy(page.settings()));
      check_process_ledger(checked_copies.front(), copy);
    }
    std::vector<std::string> warnings = check_member_ledgers(checked_copies);
    KeyTransfer transfer(copies.groups, archive, write_entry);
    for (const size_t index : transfer.get_source_indexes()) {
      for (const KeyValue& entry : sources[index]->entries) transfer.transfer_entry(index, entry);
    }
    std::ranges::move(transfer.finish_transfer(), std::back_inserter(warnings));
    for (const management::RecordPage& page : pages) {
      const uint64_t page_generation = copies.groups.emplace_back(make_group_copy(page.settings())).generation;
      for (const management::CachedRecord& cached : page.records()) copies.add_cached_record(cached, page_generation);
    }
    result.merge = merge_copies(copies, state, generation, stamp, write_entry);
    result.merge.report.mutable_warnings()->Add(warnings.begin(), warnings.end());
    copies.accounts.visit_chunks(write_entry);
    return result;
  }

  // The backup first.
  std::vector<LedgerCopy> ledgers;
  // One for each process.
  std::vector<management::RecordPage> pages;
  GroupState state;
  MemoryArchive archive;
};

}  // namespace stackbond
