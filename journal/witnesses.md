# Servers as witnesses of the gateways

## Problem

Of 10,000 simulated seeds from 91000001, 12 had `uncounted_loss` and 59 `resume_time`. Both had one root: only two processes
knew anything about a shard.

- A standby queued and dropped the packets of a paused holder, and crashed before anybody had its counts.
- A holder without a standby needed no lease, so nobody could replace it.
- A holder whose standby failed needed the ledger to keep writing.

## Where the counts survive

| Option | Verdict |
|---|---|
| The ledger | Several of the failing seeds had no quorum. |
| A local file | Needs `fsync` every 50 ms, and a host that returns. |
| The trunks' workers | Their heartbeats wait behind data, and the packet path would carry the logic. |
| The servers' control threads | Chosen. One more connection per gateway thread and server, with ten small messages per second. |

Three servers get each thread's unreported counts and each holder's totals. They return them to the holder after 15 of its
heartbeats without a word from the source, so a server that is itself cut off returns nothing early.

## Who votes

A successor commits first. A server grants only to the tenure that it has read in the ledger, so the commit revokes the
lease, and no voting round is needed. The commit and the recovery of the accounts overlap with the last 50 ms of the lease.

The table has the failures among the 173 listed seeds of the two kinds of stall.

| Quorum | Failures | Remark |
|---|---|---|
| The standby alone | Nearly all | |
| More than half of holder, standby and servers | 22 | Three of four servers crash, and the fourth's bundles stall. That breaks an invariant. |
| That, or holder, standby and one server | 27 | Chosen. A takeover without the standby then needs every server. |
| The same, with the last three fixes below | 21 | |

No rule reaches zero. A holder, its standby and a server that are cut off together must keep serving, and the others cannot
tell that from their crash. A lease per bundle from its owner would come close, but an old owner and an old holder that are
cut off together could then write an older epoch.

Servers could also follow a gateway's word instead of the ledger, which would let those without a ledger vote (seed
70003870). After a restore, a stale gateway could then make them ignore the new ledger, so it was not built.

## Wrong guesses

- **"A witness's counts are current."** One that was paused during a planned handover returned a packet that had been
  delivered, in 2 of 8,000 seeds. Empty counts now return first, and a handover carries the versions.
- **"A gateway that is not registered has been removed."** At a first start, a failed commit names the holder before the watch
  shows its registration, and the loser took the shard. The wait for earlier leases exposed this in 3 of 4,000 seeds.
- **"A heartbeat's arrival dates it."** A paused server dated old heartbeats as new, so outages started seconds late. They
  now carry wall-clock time.
- **"1.5 s without a lease means a partition."** A 2 s pause of all servers ended every term. The limit is now 4 s.
- **"The voters of the current record suffice."** After two takeovers in a row, the first lease had too few live voters, and
  the shard stalled for good. An earlier holder's offer now ends its lease.
- **"A holder that answers is working."** One that had lost all servers kept a new standby from taking over. It now stays silent.
- **"Traffic shows a fault of large packets."** Under light traffic one trunk stalled at a time. When a trunk stops, the gateway now
  sends a large message over all others, which fixed the three listed seeds.

## Results

Single runs on real processes on an idle 32-vCPU host, limited to 24 CPUs, all without a violation. The first two have 40,000 sites and
`--traffic-scale 0.03 --max-interactive-pps 60000`.

| Scenario | Longest interval between deliveries |
|---|---|
| `gateway_faults.toml` | 1,019 ms |
| `gateway_and_owner_crash.toml` | 1,197 ms |
| `partial_gateway_failures.toml` | 995 ms |

Of 10,000 fresh simulated seeds from 95000001, 34 failed: 20 with `join_time`, 12 with `resume_time`, 1 with `silent_refusal`
and 2 with `uncounted_loss`; one had two kinds. Both wrong counts were outages that a stale probe had ended too early, and are fixed.

The longest gap of a ping from the core through a crash, with two gateways of one thread, was 522 to 564 ms with 2
subscribers (median 534) and 554 to 577 ms with 400,000 (median 560), in five crashes each. The phase of the heartbeats alone
varies it by 100 ms.
