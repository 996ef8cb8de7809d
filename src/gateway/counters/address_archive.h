#pragma once

#include <set>

#include "gateway/shard/shard_context.h"

namespace stackbond {

// Keeps the addresses of one thread's bundles in the CountArchive. A late router sends packets to the gateway's next
// process, which may get no role in their shard, and can count and forward them only if it knows their bundles.
class AddressArchive {
 public:
  // Gives the forwarder the previous process's addresses. No thread may have read the ledger yet.
  explicit AddressArchive(ShardContext& context);

  // Call it once the ledger's identifier is known, before any shard is polled. Under another ledger, the bundles'
  // identifiers may be those of other subscribers, so their addresses and counts are discarded.
  void check_ledger();
  void save_changes(ShardId shard_id);

 private:
  struct Entry {
    uint64_t cluster_id = 0;
    ShardId shard_id{};
    BundleId bundle_id{};
    SubscriberAddresses addresses;
    ByteView routed_prefixes;
    STACKBOND_FIELDS(cluster_id, shard_id, bundle_id, addresses, routed_prefixes);
  };

  void append_entry(const FencedBundle& bundle, Bytes& bytes);
  void rewrite_archive();

  ShardContext& context_;
  // May be null.
  CountArchive* archive_;
  std::string name_;
  // Of the archive's entries.
  uint64_t cluster_id_ = 0;
  bool is_checked_ = false;
  std::set<ShardId> shard_ids_;
  // A later entry of a bundle replaces the earlier ones.
  size_t entry_count_ = 0;
};

}  // namespace stackbond
