#pragma once

#include <map>

#include "gateway/daemon/core_port_set.h"
#include "ledger/store.h"

namespace stackbond {

// Tells a gateway's ports the pools, and the addresses of every server and gateway that has registered.
class CoreAddressWatcher {
 public:
  // The store must run no callback after the destruction of this object.
  CoreAddressWatcher(CorePortSet& ports, Store& store);

 private:
  template <typename Record, typename Handler>
  void watch_records(Store& store, std::string_view prefix, Handler handle_record);
  void apply_pool_update(const WatchUpdate& update);
  void add_group_address(const std::string& socket_address);

  CorePortSet& ports_;
  // By ledger key.
  std::map<std::string, std::vector<IpPrefix>> pool_prefixes_;
};

}  // namespace stackbond
