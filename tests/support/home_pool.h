#pragma once

#include "ledger/keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {

// Writes what `pool add IPV4_PREFIX --gateway 1` does.
inline void write_home_pool(MemoryStore& store, const char* ipv4_prefix) {
  ledger::PoolRecord pool;
  pool.set_ipv4_prefix(ipv4_prefix);
  pool.set_gateway_id(1);
  store.write_key(std::string(pool_prefix) + "0", pool.SerializeAsString());
}

}  // namespace stackbond
