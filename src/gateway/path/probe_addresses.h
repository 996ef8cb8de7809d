#pragma once

// The addresses of a pool block that probes use. No subscriber gets the offsets 0 and 1, or the last IPv4 address.

#include <optional>
#include <vector>

#include "ledger/shard_layout.h"

namespace stackbond {

struct ProbeAddresses {
  // The core sends packets for it to the holder, which drops ICMP errors with the probes' tokens as unassigned.
  IpAddress source;
  // The core routes it like the subscribers' addresses.
  IpAddress block;
  // Only the shard's standby announces a longer prefix for it.
  IpAddress standby;
  // The addresses of the block that differ from `block` at most in the last byte. It is a power of two.
  uint32_t address_count = 256;
};

// Returns those of each block that has the family.
std::vector<ProbeAddresses> list_probe_addresses(const std::vector<PoolBlock>& blocks, bool is_ipv4);
// Returns the routes that the standby of a shard with `blocks` announces for its probes.
std::vector<IpPrefix> list_standby_probe_prefixes(const std::vector<PoolBlock>& blocks);

}  // namespace stackbond
