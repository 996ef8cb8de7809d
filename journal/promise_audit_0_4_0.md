# First audit of the promises of 0.4.0

A model that wrote none of the code audited 9247cb1a, after the counters, core routes, restore and RADIUS were replaced.
Every figure is measured on real processes, built at -O1, on three virtual CPUs of a busy machine. The hypervisor took 20 to 50% of
their time, so the time limits below 3 s could not be judged.

**Result.** 88 rounds sent 2.76 million packets. None was duplicated, reordered, changed or counted twice, and no address or id was
reused. No usage or RADIUS figure fell. There are three finds, of which one loses data.

## Method

`tests/faults/audit/random_faults_break_promises.py` runs the deployment guide's three hosts and two routers, with `stackbond-radius` and a
scripted RADIUS server. Services restart as under their units, and a host that boots gets a new network namespace. Eight sites have
DSL, cellular and geostationary uplinks, both families, routed prefixes, a rate plan from RADIUS, and flows between two of them. Their
rates differ by a factor of ten, and total about 1,400 packets per second (2,700 with `--load 2`).

A round starts with a healthy group, applies 1 to 7 faults, and ends when `status` is healthy again. Meanwhile an observer runs
`status`, `show bundle`, `subscriber usage` and `subscriber add`. The checks share no code with the lab, and
`audit_misses_planted_violations.py` plants 19 kinds of violation in a correct record to show that those checks can fail.

```sh
tests/faults/audit/random_faults_break_promises.py --seed 3404 --rounds 10 --fault-counts 4 7
tests/faults/audit/random_faults_break_promises.py --faults "pause:*/ledger:8@0 restart:holder/bird:3@0.5"
```

A new fault is one entry of `FAULT_FUNCTIONS` and one of `draw_fault`, a new setting a field of `Site`, and a new promise a function in `check_round`.

24 rounds were random, and the others were chosen. Seven had FRR as the routers. The fixture changed between the runs, so their seeds (3401 to 3408) do
not repeat them. The faults were kills, pauses and power failures of one to all hosts; cuts in one or both directions, of one family, of TCP or of large
packets; random loss; carrier flaps; ledger outages; drains, restarts and reboots; router failures; restores; suspensions, Disconnects and agent restarts.

## Promises

| Promise | Check | Verdict |
|---|---|---|
| Order, once, unchanged | Each packet's number and content | Holds. |
| One owner per epoch | Order at the core, `sequence_errors`, no reported epoch falls | Holds. Plain IP shows the core no epoch, so this is indirect. |
| An acknowledged packet has left a gateway | Delivered <= received <= delivered + `unconfirmed` | Holds. Random loss toward the routers once billed a lost packet, as the limits say. |
| Only packets at a crashed server are lost | No upstream loss if only servers fail, or by an exact reason | Holds, except in a restore (find 1). |
| Every packet is counted once | The counters' sum against the sent packets and the listed outages | Holds, apart from the first two leads and one packet at a session's end beside a crash (a stated limit). |
| Received <= billed <= sent | Bytes per site and direction; `subscriber usage` equals `show bundle` | Holds. |
| No reported figure falls | About one `subscriber usage` and one `show bundle` per second | Holds. |
| Sessions add up to the usage, and no failure ends one | The highest figures of each session, after each round | Holds to the byte. After a restore the sum may only be lower. |
| No address or id is reused | Subscribers that are added during the faults keep both | Holds, also through restores. |
| Resumption within 3 s | The longest gap of each flow under a single fault | Holds, except with a lossy host (find 3). |
| Established bundles need no ledger | Outages of 2 to 10 s with further faults | Holds, except for find 2. |
| Planned moves lose nothing | Restarts of a gateway, and drains beside other faults | Not judged at 9247cb1a: the only purely planned round was starved of CPU, and dropped 39 packets from a queue. At 4eb84a29, six drains, restarts and reboots lost none. One exceeded the delay limit while the recorder itself stalled for 0.26 s, and two repeats did not. |
| A rate plan holds within 5% | Every window of 8 s, at 1.5 and 3 times the plan | Never exceeded, in the 45 rounds with the corrected check. |
| A suspension stops the traffic | No packet after the command's success | Holds, also across a restore. |
| `status` is not healthy without service | A healthy answer more than 3 s into a stall | Holds. A geostationary site resumes about 1 s after the group is healthy. |

## Finds

1. **A restore loses about 0.4 s of every site's upstream packets,** although every server and gateway runs: 140 to 300 packets of seven sites. They
   count as `unconfirmed`. The manual promises only a stall. `restore_loses_upstream_packets.py`.
2. **BIRD's absence for 3 s on a holder's host stalls its shards until the ledger returns,** in every run. Traffic flows for the first 3 s, so the
   routers and the standby work. The stall outlasts BIRD's return. An immediate restart of BIRD is harmless. `stopped_bird_stalls_shard_without_ledger.py` passes with the lease of 9891c3cd.
3. **A host that loses 30% of its packets kept a shard for 3.6 s,** in 1 of 5 runs. Its log shows that it dropped the shard's standby, and needed 2 s
   to commit another, because its ledger requests were lost too. Only then did it hand over. With 60% loss the stall was at most 1.4 s in 3 runs.

Leads, each seen once:

- When the routers' large packets did not reach the holder, 2 packets that were sent within 70 ms after the listed outage were in no counter.
- A router without routes returned probes through the Internet and the other router. That ended the outage 0.1 s before the loss ended. The fixture's
  Internet now returns no packet to a router.
- A restore after a restart of every gateway lowered one `queue_dropped_packets` by 2. One after a restart of every server lost the names and keys of
  newer subscribers, twice. The manual states both, and the command warned in the run whose output was kept.
- `status` warns that RADIUS accounting is delayed for 15 s after a usage query has met a handover. That slows a rolling restart.

Afterwards: find 1 is fixed in [restore_positions.md](restore_positions.md), and so are the [first](bugs/core_routes/small_probes_end_outage_early.md) and the
[last](bugs/radius/usage_warning_outlasts_handover.md) lead. The [second](bugs/core_routes/looping_router_loses_unlisted_packets.md) is a known issue. In the third, those
processes were killed after the ledger's disks had been erased, so no copy of the lost values was left.

## Promises that changed since 0.3.0

From the difference of `docs/guarantees.md`. These are weaker, and are neither a proven boundary nor an accepted cost:

| Promise | Now |
|---|---|
| Established bundles carry traffic without the ledger. | Not after a pause of the holder of 3 s, or 3 s without its probes (find 2). Only the failure of every router was accepted. |
| Packets arrive in order. | It assumes that the core's delays to two gateways differ by under 30 ms. A flow that changes its gateway twice within 100 ms can be dropped or reordered. |
| An acknowledged packet has reached the core. | It has left a gateway, which is a boundary. A dead member of a link aggregate is also exempt for 1.5 s or more, and without limit under a hash of one address. |
| Every lost packet is counted. | A host that dies takes up to 500 ms of counts, and more after a pause or a cut-off. They are in a listed outage. |
| Received <= billed (new) | Not for `unconfirmed` upstream packets, nor if owner and holder fail and the agent restarts or is older than 0.4.0. |
| A rejection suspends. | Not if all of several accounts of a realm are closed. The boundary covers only a single account. |

New or stronger: the bounds of the bill; no usage falls; each setting has its latest value after several restores; a drain is independent of
the routers' delay; a takeover needs no BFD; an owner avoids its holder's host; `unobserved_ms`; the problems `bgp_session`, `core_path` and
`no_site_connected`; and a subscriber's sessions add up to its usage.

## Wrong guesses

- A bill seemed 1,405 bytes too low after a host's power failure. The check compared one round's increase, while the promise is about totals,
  which an earlier surplus can cover. It now carries the surplus, and the fault did not recur. That round's totals were not kept.
- A stall of 4.2 s behind a filter for large packets came with a fixture that lacked the ledger unit's MSS rule, and that filtered unsegmented packets.
  With both corrected it was 2.7 s, on the geostationary site.
- One packet seemed counted as delivered and lost. The recorder had stopped 3 s after its last send, which a rate plan's queue can take.
- The first check of the rate plan left out packets that were delayed by over 1 s, which is most of a full queue.
- Dense random faults found nothing. All three finds came from chosen cases.

## Not checked

The limits of 1 s, 2 s and 200 ms; the time of a join; `server_full`; the conditions of a skip; Geneve and its epochs; more than three hosts; overload;
TCP channels; the quarantine; CoA, rejections and FreeRADIUS; removed subscribers' bills; clock steps; systemd's watchdog; disks that lose unsynced
writes; delay on the private network; earlier agents; and faults of over 12 s.
