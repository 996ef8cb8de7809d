#include "gateway/daemon/shard_announcer.h"

#include "ledger/keys.h"

namespace stackbond {

ShardAnnouncer::ShardAnnouncer(RouteAnnouncer& routes, Store& store) : routes_(routes) {
  store.start_watch(std::string(pool_prefix), [this](const WatchUpdate& update) { apply_pools(update); });
}

void ShardAnnouncer::apply_pools(const WatchUpdate& update) {
  if (update.is_snapshot) pools_.clear();
  shard_ids_.reset();
  for (const KeyValue& entry : update.entries) {
    ledger::PoolRecord record;
    if (!record.ParseFromString(entry.value)) continue;
    for (const std::string& text : {record.ipv4_prefix(), record.ipv6_prefix()}) {
      if (const auto prefix = IpPrefix::parse(text))
        pools_.emplace_back(*prefix, static_cast<GatewayId>(record.gateway_id()));
    }
  }
}

TimePoint ShardAnnouncer::update(const std::vector<GatewayId>& shard_ids, TimePoint now) {
  if (shard_ids != shard_ids_) {
    shard_ids_ = shard_ids;
    prefixes_.clear();
    for (const auto& [prefix, shard_id] : pools_) {
      if (std::ranges::count(shard_ids, shard_id) > 0) prefixes_.push_back(prefix);
    }
  }
  return routes_.update(prefixes_, now);
}

}  // namespace stackbond
