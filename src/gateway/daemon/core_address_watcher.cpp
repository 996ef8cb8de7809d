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
  watch_records<ledger::PoolRecord>(store, pool_prefix, [this](const ledger::PoolRecord& record) {
    for (const std::string& text : {record.ipv4_prefix(), record.ipv6_prefix()}) {
      if (const auto prefix = IpPrefix::parse(text)) ports_.add_pool(*prefix);
    }
  });
}

void CoreAddressWatcher::add_group_address(const std::string& socket_address) {
  if (const auto address = SocketAddress::parse(socket_address)) ports_.add_group_addresses({&address->address, 1});
}

}  // namespace stackbond
