#include "gateway/daemon/core_address_watcher.h"

#include "ledger/keys.h"

namespace stackbond {

template <typename Record, typename Handler>
void CoreAddressWatcher::watch_records(Store& store, std::string_view prefix, Handler handle_record) {
  store.start_watch(std::string(prefix), [handle_record](const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      if (Record record; record.ParseFromString(entry.value)) handle_record(record);
    }
  });
}

CoreAddressWatcher::CoreAddressWatcher(CorePortSet& ports, Store& store) : ports_(ports) {
  watch_records<ledger::MemberRecord>(store, member_prefix, [this](const ledger::MemberRecord& record) {
    add_group_address(record.control_address());
    add_group_address(record.tunnel_address());
    for (const std::string& text : record.published_addresses()) {
      if (const auto address = SocketAddress::parse(text)) ports_.add_published_address(address->address);
    }
  });
  watch_records<ledger::GatewayRecord>(store, gateway_prefix, [this](const ledger::GatewayRecord& record) {
    add_group_address(record.trunk_address());
  });
  store.start_watch(std::string(pool_prefix), [this](const WatchUpdate& update) { apply_pool_update(update); });
}

// A removed pool keeps its key, and a later pool can have the same prefix.
void CoreAddressWatcher::apply_pool_update(const WatchUpdate& update) {
  for (const KeyValue& entry : update.entries) {
    ledger::PoolRecord record;
    if (!record.ParseFromString(entry.value)) continue;
    const std::vector<IpPrefix> previous_prefixes = std::exchange(pool_prefixes_[entry.key], {});
    if (record.is_removed()) {
      for (const IpPrefix& prefix : previous_prefixes) ports_.remove_pool(prefix);
      continue;
    }
    for (const std::string& text : {record.ipv4_prefix(), record.ipv6_prefix()}) {
      if (const auto prefix = IpPrefix::parse(text)) pool_prefixes_[entry.key].push_back(*prefix);
    }
  }
  for (const auto& [key, prefixes] : pool_prefixes_) {
    for (const IpPrefix& prefix : prefixes) ports_.add_pool(prefix);
  }
}

void CoreAddressWatcher::add_group_address(const std::string& socket_address) {
  if (const auto address = SocketAddress::parse(socket_address)) ports_.add_group_addresses({&address->address, 1});
}

}  // namespace stackbond
