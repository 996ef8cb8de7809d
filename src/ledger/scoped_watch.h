#pragma once

#include "ledger/store.h"

namespace stackbond {

// A watch that ends with this object.
class ScopedWatch {
 public:
  ScopedWatch(Store& store, std::string prefix, std::function<void(WatchUpdate)> handle_update)
      : store_(store), watch_id_(store.start_watch(std::move(prefix), std::move(handle_update))) {}
  ScopedWatch(const ScopedWatch&) = delete;
  ScopedWatch& operator=(const ScopedWatch&) = delete;
  ~ScopedWatch() { store_.cancel_watch(watch_id_); }

 private:
  Store& store_;
  WatchId watch_id_;
};

}  // namespace stackbond
