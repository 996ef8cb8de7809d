# A gateway's next process inherits its addresses and descriptors

Extends "The kernel as a writer" in [counter_rows.md](counter_rows.md).

## Problem

After a crash, a late router goes on sending to the gateway's host. Four kinds of those packets were in no counter:

1. What reached the new process, which had no role in the shard and so no addresses. That was 4 of 4,000 `core` seeds (simulated).
2. What arrived between the new process's read of the kernel's counts and its first addresses.
3. All arrivals of a bundle for which the old process had no row.
4. With Geneve or TUN, everything after the crash, because the socket or the device ended with the process.

## Design

Each thread appends its address changes to a file in `/run`. The next process loads it before it reads the ledger, only then replaces the receive filter, and only then reads the old filter's counts.
So one of the two programs counts each packet. systemd keeps the Geneve socket or the TUN device beside the array. One default row per shard covers the bundles without their own.

Inherited addresses expire after 3 s without a role or forwarded packets, so a restart still frees the kernel's table. Under another ledger they are discarded with their counts.

| Option | Verdict |
|---|---|
| Every gateway follows every shard's notices | O(all bundles) per gateway |
| Take the addresses from the stored BPF array | It has only the IPv4 addresses that got their preferred slot, and no shard. The simulator would not run that code. |
| Load the file when the ledger's identifier is known | It leaves gap 2, and a stale entry could replace one that another thread has just read from the ledger. |
| Make the TUN device persistent | The next process cannot tell it from an operator's, so it would stay after a stop. |

**Wrong guess.** I marked inherited addresses by the epoch 0. A subscriber that has never connected has that epoch too, so its address expired at a former standby, and seed 49 lost a packet uncounted.

## Evidence

The four reduced plans failed 11, 24, 17 and 24 of 24 seeds before, and none since (simulated). With Geneve, `gateway_crash_loses_uncounted_packets --geneve` lost 150 of 7,417 packets and counted
exactly those (real processes, a busy machine). The TUN port's descriptor has only a test of its reuse.
