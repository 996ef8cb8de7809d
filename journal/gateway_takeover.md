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

The machine was shared, with a load average of 55 to 85 on 32 cores, and all figures are from a development build. Stalls are the
longest gap of a flow that sends every 100 ms. Every run passed the checker.

| Run, on real processes | Sites | Result |
|---|---|---|
| `gateway_faults.toml --scale 0.02 --traffic-scale 0.2` | 800 | Stall 713 ms at the median, 792 ms at most |
| The same, `--scale 0.025 --traffic-scale 0.1 --seed 7104` | 1,000 | 729 ms, 799 ms |
| The same, `--scale 0.05 --traffic-scale 0.1 --seed 7103` | 2,000 | 807 ms, 2,103 ms. The machine was starved: unaffected sites stalled for up to 1,022 ms. |
| `gateway_and_owner_crash.toml --scale 0.025 --traffic-scale 0.15 --seed 7101` | 1,000 | 948 ms at most |
| `rolling_restart.toml`, the same options | 1,000 | 0 of 5.7 million packets lost. The longest delay above the channel's was 241 ms, at any restart. |

Simulated, without CPU limits: `gateway_and_owner_crash.toml --scale 0.25 --traffic-scale 0.01 --seed 7105`, with 10,000 sites,
stalls for 904 ms at most. Random seeds 7,400,000 to 7,402,999 all pass.

With 40,000 subscribers in the ledger, 16 of them connected, a new holder needed 421 to 492 ms after its commit to read
the epochs (3 takeovers). Starting that read during the lease, behind a barrier key, left 27 and 36 ms (the first 2 of 3).
Replicating each claim before it is accepted would remove the read, but puts the standby into every join; it was not built.

A gateway used to watch every bundle record. It now watches notices, which no join writes. The saving in a dial storm was not
measured.
