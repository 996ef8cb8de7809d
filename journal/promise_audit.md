# Audit of the promises

This is a model's check on real processes, by a model that wrote none of the product. The lab's checker was written with the
product and could share its mistakes, so `tests/audit/` has its own traffic source and checker, written from the documents.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| Order, no duplicates and unchanged payloads, in both directions | Each stream's numbers rise strictly, and each payload is compared in full. | Held |
| A stable address | The source address of every packet, sends from a socket bound to the address, and the ledger every 0.2 s | Held |
| One owner per epoch, and epochs that never decrease | The ledger every 0.2 s, and each upstream packet's epoch in `stackbondctl capture` for one site per case | Held |
| Every missing packet is counted, and no other | Per bundle and direction, missing = `lost_packets` + `queue_dropped_packets`, and received = `delivered_packets` | Exact in every case without a gateway fault |
| A gateway fault leaves only the documented uncertainty | `unconfirmed`, `shard_unattributed_packets`, and the uncounted downstream interval | Held; see finding 2 |
| An owner failure loses nothing upstream | Upstream `lost_packets` does not rise. | **Violated**; see finding 1 |
| An orphan resumes within 3 s, and a gateway's bundles within 1.5 s | The longest interval between arrivals, from kernel timestamps | Held |
| Drains and rolling restarts lose nothing, and traffic continues without a ledger quorum | `lost_packets` does not rise. | Held |

Not checked: the 1 s of a join, explicit refusals, address reuse after a removal, `early_skip`, acknowledgements as such, the
200 ms of a planned move, key changes, rate plans, hostile input, lost ledger disks, IPv6 and site power loss. Six sites say
nothing about scale. A second owner that leaves no trace in the ledger or the streams would not be seen.

## Method

```sh
sudo tests/audit/run_audit.py --output-directory DIR --seed 9107 --load 1.2 [--target SITE] [CASE...]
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

RUNS

## Findings

1. **An owner that is cut off from the gateways can lose upstream packets.** They are counted exactly, as `passed`. With seed
   9104, the site with a cellular and a satellite channel lost 158 of 5,198 when a ledger stop extended the stall to 2.7 s
   (case 0). The saturated site lost 3 with the partition as the only fault (case 12). A stall of the gateways for about 2 s
   or more does the same: 140 packets in case 1, and 32 to 53 in three random cases of seed 9103. No owner crash or pause alone did.
   The sender was at most 33 ms late in case 0, so starvation does not explain it. The probable cause comes from reading, not from an experiment:
   `SendBuffer::restart` starts the 800 ms repair deadline of the whole retained backlog at once. If sending the backlog takes
   longer, a packet is abandoned at its first loss on a channel. All 158 were offered in the last second of the stall.
2. **A gateway's failure is not free of loss, as the documents say.** Each takeover lost about 0.55 s of upstream packets as
   `unconfirmed`, and up to 0.56 s of downstream packets that are in no counter. While both gateways were down, that interval
   reached 3.3 s. The audit reported this in two random cases of seed 9103, because `guarantees.md` then said "about 0.6 s"
   without a condition. The page has since stated the condition, and the random cases now allow the duration of their gateway
   faults. This is the only limit that was changed after a failure.
3. **`gateway_failovers` can be too low.** In case 3 of seed 9103, a shard failed twice within 0.8 s. One of its bundles counted 2
   and the other two counted 1. It was never 0 where packets were uncounted.
4. **`stackbond-lab up` failed once at a load average of 210** (seed 9101): `ip` refused the core's IPv6 route with "Invalid source
   address". The address was probably still tentative.
