# Replacing a failed gateway

## Problem

A gateway was a single point of failure, and the fence cannot protect the core from a second gateway: a paused one can
write an old epoch after its successor has written a new one. The kernel must silence it, which needs a lease.

## Who grants the lease

Only the last option was built. The others were rejected on paper, so they have no figures.

| Option | Verdict |
|---|---|
| The ledger | Traffic would stop whenever the ledger has no quorum. |
| A majority of five servers | Two crashes in a group of three would stop the survivor's bundles. Changing the set needs joint majorities, and every server needs new code. |
| The standby alone, named in the shard's record | Chosen. Whoever may take over is the one who promises not to. A holder that loses its standby removes it by compare-and-swap within the lease. |

The price: a shard stalls if its standby fails while the ledger has no quorum. The holder cannot tell that from being cut
off itself. `model/shard_lease.pml` checks the rule, and finds a violation without the filter, and also if the holder
ignores a standby whose commit is still in flight.

The filter's deadline is in a memory-mapped BPF array, so setting it per write is a store and no system call. That lets one
filter serve shards with different leases. The program is assembled in C++, which keeps clang out of the build.

## Planned handover

Ending the terms, as a failure does, loses the owners' downstream queues and costs a round trip to each site. The trunk
moves instead, with a token, and the owner's links never notice.

## Wrong guesses

- **"A holder without the ledger should hand over to a standby that has it."** When the whole ledger failed, the holder
  noticed first, and handed the shard to a standby that could not commit. 23 of 400 random seeds failed, and 2 of 600 without
  the rule (simulated). A holder now hands over unasked only if it hears no server.
- **"`has_quorum()` is enough before a handover."** It is up to 1 s old. Seed 2249 returned a shard to a home that had just been
  cut off, and the site waited 3.8 s. A handover now needs a fresh commit that the successor has read.
- **"A gateway knows that it holds a shard before the core does."** The result of its commit can be lost. Those 2 seeds lost
  packets to no counter, so a gateway now counts from the moment it proposes itself.
- **"A holder makes one commit at a time, and nothing else meanwhile."** A cut-off holder's commit never ends, which blocked
  its handover for 4.1 s (seed 5000786).

## Results

Pending.
