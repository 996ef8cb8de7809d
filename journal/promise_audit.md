# Audit of the promises

This is a model's check on real processes, by a model that wrote none of the product. The lab's checker was written with the
product and could share its mistakes, so `tests/audit/` has its own traffic source and checker, written from the documents.
The [second audit](#second-audit) has the latest results.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| Order, no duplicates and unchanged payloads, in both directions | Each stream's numbers rise strictly, and each payload is compared in full. | Held |
| A stable address | The source address of every packet, sends from a socket bound to the address, and the ledger every 0.2 s | Held |
| One owner per epoch, and epochs that never decrease | The ledger every 0.2 s, and each upstream packet's epoch in `stackbondctl capture` for one site per case | Held |
| Every missing packet is counted, and no other | Per bundle and direction, missing = `lost_packets` + `queue_dropped_packets`, and received = `delivered_packets` | Exact without a gateway fault, unless starved; see findings 5 and 7 |
| A gateway fault leaves only the documented uncertainty | `unconfirmed`, `shard_unattributed_packets`, and the uncounted downstream interval | Held; see finding 2 |
| An owner failure loses nothing upstream | Upstream `lost_packets` does not rise. | **Violated**, then fixed; see finding 1 |
| An orphan resumes within 3 s, and a gateway's bundles within 1.5 s | The longest interval between arrivals, from kernel timestamps | Held, but for one starved case; see finding 7 |
| Drains and rolling restarts lose nothing, and traffic continues without a ledger quorum | `lost_packets` does not rise. | Held, unless starved; see finding 5 |

Not checked: the 1 s of a join, explicit refusals, address reuse after a removal, `early_skip`, acknowledgements as such, the
200 ms of a planned move, key changes, rate plans, hostile input, lost ledger disks, IPv6 and site power loss. Six sites say
nothing about scale. A second owner that leaves no trace in the ledger or the streams would not be seen.

## Method

```sh
sudo tests/audit/run_audit.py --output-directory DIR --seed 9107 --load 1.2 [--gateway-count N] [--target SITE] [CASE...]
tests/audit/mutate_record.py DIR/00-no_fault.json
```

`stackbond-lab up` starts 5 servers with 5 etcd members, 2 gateways and 6 agents with 2 to 8 channels each. The channels have
12 to 310 ms of delay, 0.3 to 1.5% loss, reordering, outages and NAT rebinding. At load 1 the sites send 8,100 packets per
second and receive 20,600, about 220 Mbit/s in all, unevenly. One site is offered more than its channels carry. The traffic and
the lab took 1.8 to 2.6 cores of a 32-core AMD EPYC virtual machine, without etcd. The build was `-O2`.

Each case of `audit_cases.py` sends for 5 to 26 s, applies its faults to a random site's owner or gateway, drains for 4 s, and
compares the record with the counters. The cases of one run share a lab, so later ones meet restarted processes.

The checker can fail. It reported all 17 defects that `mutate_record.py` plants in a real record. In a live control (seed 9105),
nftables in the core's namespace dropped 3 packets and changed 4, and it reported exactly those.

## Runs

Other work loaded the machine throughout. The first four runs shared all 32 cores at a load average of 50 to 200. The others
shared 4 cores with another lab. *Starved* means that queues of unsaturated sites dropped a large share of the traffic; in seed
9107 the gateways also removed each other as standby about once a second.

| Seed | Commit | Load | Cases | Packets | Sender's longest lag | Cases with a violation |
|---|---|---|---|---|---|---|
| 9102 | `db8c7a2` | 1 | 25 | 6.9 M | 0.25 s | None |
| 9103 | `db8c7a2` | 1.5 | 11 | 5.8 M | 0.82 s | 3 of finding 1, 2 of finding 2 |
| 9104 | `c644fcc` | 1.3 | 15 | 5.0 M | 0.61 s | 3 of finding 1 |
| 9106 | `c644fcc` | 1.6 | 12 | 4.1 M | 1.4 s | None |
| 9107, starved, stopped to test the fix | `f46bf55` | 1.2 | 28 | 8.4 M | 6.8 s | 10 of finding 5, 4 of finding 1, 3 of finding 7 |
| 9104, first two cases, starved | `0c3b9e0` | 1.3 | 2 | 0.8 M | 0.79 s | 1 of finding 6 |
| 9108, starved | `0c3b9e0` | 1 | 9 | 2.6 M | 3.6 s | 3 of finding 5, 1 of finding 6 |
| 9109 | `0c3b9e0` | 0.5 | 4 | 0.6 M | 0.10 s | None |
| 9517, on an idle 8-core machine | `ab351a1` | 1 | 31 | 8.8 M | 0.03 s | None |

The 106 cases before seed 9517 had 138 new epochs, and the capture saw an epoch change in 61 cases. The longest stalls of the first four runs:

| Fault | Stall | Limit |
|---|---|---|
| An owner crashes, pauses or is cut off | 0.83 s | 3 s |
| An owner pauses repeatedly, or crashes during its drain | 1.36 s | 3 s |
| A gateway crashes, pauses or is cut off | 0.94 s | 1.5 s |
| An owner fails 2 s before the ledger returns | 2.70 s | 5 s |
| Six random overlapping faults | 3.94 s | None |

No run of all cases has used a commit with the fix of finding 1, or idle CPUs.

## Findings

1. **An owner that is cut off from the gateways can lose upstream packets.** They are counted exactly, as `passed`. With seed
   9104, the site with a cellular and a satellite channel lost 158 of 5,198 when a ledger stop extended the stall to 2.7 s
   (case 0). The saturated site lost 3 with the partition as the only fault (case 12). A stall of the gateways for about 2 s
   or more does the same: 140 packets in case 1, and 32 to 53 in three random cases of seed 9103. No owner crash or pause alone did.
   The sender was at most 33 ms late in case 0, so starvation does not explain it. The probable cause comes from reading, not from an experiment:
   `SendBuffer::restart` starts the 800 ms repair deadline of the whole retained backlog at once. If sending the backlog takes
   longer, a packet is abandoned at its first loss on a channel. All 158 were offered in the last second of the stall.
   `0c3b9e0` starts the deadline at the first transmission. On it, 6 such partitions and 5 pauses of both gateways lost no packet
   as `passed`. That is weak evidence: before the fix, 2 of 15 partitions showed the loss in the first four runs.
2. **A gateway's failure is not free of loss, as the documents say.** Each takeover lost about 0.55 s of upstream packets as
   `unconfirmed`, and up to 0.56 s of downstream packets that are in no counter. While both gateways were down, that interval
   reached 3.3 s. The audit reported this in two random cases of seed 9103, because `guarantees.md` then said "about 0.6 s"
   without a condition. The page has since stated the condition, and the random cases now allow the duration of their gateway
   faults. This is the only limit that was changed after a failure. A [review](test_changes_review.md#third-review) has since narrowed it.
3. **`gateway_failovers` can be too low.** In case 3 of seed 9103, a shard failed twice within 0.8 s. One of its bundles counted 2
   and the other two counted 1. It was never 0 where packets were uncounted.
   A second failover before the owner's claim now counts too.
4. **`stackbond-lab up` failed once at a load average of 210** (seed 9101): `ip` refused the core's IPv6 route with "Invalid source
   address". The address was probably still tentative, so the lab now adds it with `nodad`.
5. **A starved gateway loses upstream packets as `unconfirmed` without any injected gateway fault,** up to 222 in a case, also
   during a drain or a ledger stop. Its lease probably expires during a write. The loss is counted.
6. **`gap_timeout` when both gateways pause for 2 s.** In both starved runs on `0c3b9e0`, the busiest site lost 1,137 and
   1,293 upstream packets, exactly counted. In seed 9108 they had been offered within 0.3 s before the pause. Three such pauses at
   load 0.5 lost none that way. It was a defect, since fixed: [resent_backlog.md](resent_backlog.md).
7. **Three further reports of seed 9107 are due to starvation.** In case 6 a paused gateway stalled its bundles for 4.3 s, because
   it had lost its standby 2 s earlier. In case 8, a drain, a gateway failed over by itself, so 3,010 downstream packets were in no
   counter and `gateway_failovers` rose. In case 13 the counters had 23 more deliveries than the record, whose stream was still
   arriving when it ended.

## Second audit

Another model, which also wrote none of the product, repeated the audit after the servers became voters of the gateways' lease and
the link began to send from descriptors. It added seven cases, `--gateway-count`, and the check `unlisted_loss`: the uncounted
packets may not outnumber the missing ones that were sent in an outage that `show bundle` lists. No limit of the audit was changed.
`mutate_record.py` detects its 19 defects. All runs used `-O2` builds **without link-time optimization**, on 8 CPUs of a shared 32-core machine.

| Seed | Commit | Gateways | Load | Cases | Packets | Sender's longest lag | Cases with a violation |
|---|---|---|---|---|---|---|---|
| 27101 | `63ecf44` | 3 | 1 | 14 | 4.8 M | 1.6 s | None |
| 27102 | `63ecf44` | 2 | 1 | All 42 | 11.9 M | 1.3 s | 1 of finding 8, 1 of finding 9 |
| 27103 | `63ecf44` | 3 | 1 | 16, mostly random | 6.1 M | 0.05 s | None |
| 27105 | `5467e84`, `63ecf44` | 2 | 1 | 10 MTU mismatches each | 2.3 M each | 0.04 s | 1 of finding 8 each |
| 27106 | `e5b27a9` | 4 | 1.3 | 22, mostly random | 11.6 M | 0.03 s | None |
| 27116 | `05c3acd` | 2 | 1 | All 42 | 12.0 M | 0.12 s | 2 of finding 8, 1 of finding 9 |
| 27117 | `05c3acd` | 3 | 1 | All 42 | 12.0 M | 0.09 s | None |

| Promise | Result; the times are the longest on `05c3acd` |
|---|---|
| One owner per epoch, no older epoch, order, no duplicate, unchanged payloads, a stable address | Held in every run |
| Only `unconfirmed` overcounts, and only after a gateway fault | Held |
| Every lost packet is counted | Held upstream, and downstream outside listed outages. **Inside them the packets are in no counter,** as the documents say. |
| An owner's failure loses nothing upstream | Held for crashes, pauses and partitions; see finding 8 |
| An orphan resumes within 3 s, or 2 s after a partial failure | 0.84 s and 1.38 s |
| A gateway's failure stalls for at most 1 s, or 3 s with the owner | 0.76 s and 0.80 s |
| A holder fails together with its standby: 3 s | 1.09 s with a third gateway. Without one, 1.50 s from the return. |
| A paused holder's standby crashes: 3 s | 0.99 s with a third gateway |
| A standby fails without a ledger quorum, and traffic continues | Held |
| Drains and rolling restarts lose nothing, and traffic continues without a quorum | Held |

The list of what the first audit did not check still applies. A stall is an interval without any arrival, so a trickle hides one.

8. **A server that drops some packets hurts the channels that enter at it.** With an MTU mismatch of 4 s there, a site with a healthy
   owner and both channels at that server got 9 upstream packets through in 3.4 s, and lost 158 numbered ones. Three times a site with only its faster
   channel there fell to 8 to 25% of its rate until after the fault, and lost at most 2. With 30% loss at a server, the saturated site lost 6. All were
   counted exactly. `5467e84` had no such collapse in 10 cases, with other placements, and is no better in 7 simulated pairs.
9. **While no gateway works, downstream packets are in no counter.** Both cases are listed outages and within the documented limits, but outside the
   audit's. After both of two gateways crashed for 4 s, the interval was 5.2 s against the audit's 5.1 s: a restart spends 0.35 s on the router's
   address and 0.7 s waiting for a standby. When the standby of a paused holder crashed, 3.6 s were uncounted and `gateway_failovers`
   did not rise, because the holder kept its shard.
10. **Two failovers within about 2 s can leave packets uncounted that reached the first holder** (simulated, seed 27102471, open). The witnesses
    return its totals after its successor has crashed. Probably `apply_earlier_totals` then compares them with an account that includes the second tenure.
    Of 4,000 new simulated seeds on `353c45d` and `e5b27a9`, 16 others missed a time limit or a refusal. Seed 27101291 had an uncounted loss on `63ecf44`, and passes now.

### Reading the code

- **The lease** follows `model/shard_lease.pml`, with one exception that is fixed: `handle_offer` removed a standby without first writing the packets
  that had been accepted under its vote. The model finds two writers for that omission. A wrong guess was that a stale clock value could
  date a grant too early, but each daemon reads the clock after the socket. Chains of earlier leases, and an offer as proof that a holder has
  stopped, are outside the model and were only read.
- **`LossReporter` could count twice,** in two ways that are fixed. It forgot all sources at the lookup after the 65th, which is typically the next witness's copy
  of the same counts. A handover also omitted what the witnesses had returned for a paused gateway.
- **The descriptors, the arena and the sleeping channels** showed no defect. A temporary patch overwrote each released packet, checked the pool and the
  arena at their destruction, and recomputed each sleeping channel's deadline and flags after every poll. It reported nothing in 2,150 random
  simulations, and did report a planted leak and a planted missing wake-up. A silent site's first 64 KiB of queue keeps whole chunks of the arena
  in use: 10 MiB on a server with about five such sites, simulated. The arena's limit bounds that, and packets are then copied.
