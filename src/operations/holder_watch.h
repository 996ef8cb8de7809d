#pragma once

#include <map>

#include "ledger/keys.h"
#include "ledger/scoped_watch.h"
#include "provisioning/ledger_client.h"

namespace stackbond::ctl {

// Follows the gateway of one bundle while the store runs its callbacks. That gateway changes with the shard's holder,
// and with the bundle's shard.
class HolderWatch {
 public:
  HolderWatch(Store& store, BundleId bundle_id)
      : bundle_key_(make_bundle_key(bundle_id)),
        bundle_watch_(store, bundle_key_, std::bind_front(&HolderWatch::apply_bundle_update, this)),
        shard_watch_(store, std::string(shard_prefix), std::bind_front(&HolderWatch::apply_shard_update, this)) {}

  // Returns false until both records are read.
  [[nodiscard]] bool has_other_holder(GatewayId gateway_id) const {
    const auto entry = holder_ids_.find(bundle_record_.gateway_id());
    return entry != holder_ids_.end() && entry->second != to_underlying(gateway_id);
  }

  [[nodiscard]] const ledger::BundleRecord& get_bundle_record() const { return bundle_record_; }

 private:
  void apply_bundle_update(const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      if (entry.key == bundle_key_) bundle_record_ = parse_ledger_record<ledger::BundleRecord>(entry);
    }
  }

  void apply_shard_update(const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      if (const std::optional<uint32_t> shard_id = parse_key_id(entry.key))
        holder_ids_[*shard_id] = parse_ledger_record<ledger::ShardRecord>(entry).holder_id();
    }
  }

  std::string bundle_key_;
  ledger::BundleRecord bundle_record_;
  // By shard identifier.
  std::map<uint32_t, uint32_t> holder_ids_;
  ScopedWatch bundle_watch_;
  ScopedWatch shard_watch_;
};

}  // namespace stackbond::ctl
