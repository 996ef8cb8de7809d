# Second audit of the promises of 0.4.0

A model that wrote none of the code repeated [the first audit](promise_audit_0_4_0.md) with zones, profiles, data caps, the API, restricted subscribers and /56s.
Every figure is measured on real processes, on three virtual CPUs of a busy machine. The time limits below 3 s could not be judged there.

**Result.** 60 rounds at 82f11e3b and f0e11b6a sent 1.73 million packets. None was duplicated, changed or counted twice, no address or id was reused, and no usage fell. There were
four finds. Three are fixed, and one is a boundary that the manual did not state. One reordering is not traced. [The repeat](#the-repeat-after-the-last-fixes) at af5c9fe8 has 46 more rounds, and two finds that are open.

## Method

`tests/faults/audit/random_faults_break_promises.py` records twelve sites on the deployment guide's three hosts, or with `--zones` on the two points of presence of the manual, with BGP and BFD toward the core.
Three sites have a /56 or a restriction besides the first audit's eight, and one is only flooded. During the faults:

- A billing client adds, changes and removes eight subscribers on two API hosts. It retries with an `Idempotency-Key`, and replays earlier requests.
- Two clients increment one label with `If-Match`. Others follow the audit log, read the usage, and use a token that has just been revoked.
- One site's profile changes every few seconds, and so do another's restriction and a third's rate, by CoA at either instance. A fourth uses up a data cap in a third of the rounds.

The new faults are a zone's power failure; cuts of the backbone and the third site, also in one direction; a host without the ledger; repeated short pauses; a flood; and the API's crash.
The checks share no code with the lab. `audit_misses_planted_violations.py` plants 48 violations in correct records, 29 of them for the new checks.

```sh
tests/faults/audit/random_faults_break_promises.py --load 0.7 --seed 5103 --rounds 16 --fault-counts 2 4
tests/faults/audit/random_faults_break_promises.py --zones 0 --faults "power_off:east:4@0" "cut:backbone-east,third-east=*:6@0"
```

24 rounds had zones, 3 of them 10 ms apart. The fixture changed between the runs, so their seeds (5101 to 5106) need not repeat them.

## Promises

All checks of the first audit ran too, and only the last three rows below add to its verdicts. The counts are from before the repeat.

| Promise | Check | Verdict |
|---|---|---|
| A change through the API is stored, and either host returns it | Each response against a sequential model | Holds, except find 2. |
| A retry changes nothing twice | Replays of earlier requests against that model | Holds, except find 1. A retry can get a wrong status (find 5). |
| `If-Match` prevents a lost update | No two successes from one count, and no count below one that was reported | Holds. |
| The audit log has each change once, and its feed skips none | Each change's label; the followed pages against the whole log | Holds. A restore's own round is not judged. |
| A revoked token changes nothing | Requests to both hosts after `api-token remove` | Holds. |
| A freed address waits 150 s, and no id is reused | The bindings in all responses | Holds. Freed addresses are given out last, so this seldom tests the quarantine itself. |
| The API's usage never falls, and keeps removed subscribers | Consecutive responses of both hosts | Holds. |
| A profile applies without a lost packet, and `applied` is true | The carrier names the version; the checks of the traffic | Holds. |
| A cap's count is within 2%, and `off` is a hard limit | `ip -s link`, with 40 kB for the reports' steps and 300 kB beyond the cap | Holds. |
| A restricted site reaches only the portal | Flows in both families, from 3 s after each change; one site that RADIUS restricts throughout | Holds. Its blocked packets were in no counter (find 3). |
| A site has its whole /56, and no more | Flows from its last /64, and from the next address | Holds. |
| A CoA's rate lasts until the session ends | The plan after each ACK, and 2 s later | Holds. |
| A listed outage of a site is real, and ends | `show events` against the flows' stalls | Holds. That no outage is missing was not checked. |
| A flood is counted | The flooded site's counters against the sender's count | Holds, at 8,000 to 15,000 packets a second, which overloads the site's line and no thread. |
| A zone may fail | Stalls of at most 3 s under one fault | Holds: 1.6 to 2.98 s in 6 rounds. |
| Every lost packet is counted or in a listed outage | As in the first audit | Holds without zones. With them, see find 4. |
| Packets arrive in order | As in the first audit | One reordering in 60 rounds, below. |

## Finds

1. **A repeated `DELETE` removed the name's next subscriber.** If the first one found the name already removed, it succeeded without storing its key. Fixed by 7cdc4d19.
2. **The first Access-Accept ended an operator's suspension.** Turning on authorization resumed every suspended subscriber. Fixed by 5542bf30. One that is added as suspended is still resumed, as release 0.3.0 promises.
3. **The blocked upstream packets of a restricted site were in no counter.** Fixed by 8bc503ed.
4. **With zones, a listed outage can end before the loss does.** In 2 of 24 rounds, 1 and 4 packets that were sent about 30 ms after its end were in no counter. Probes reach only the zone's own routers, and the core
   learns of the new route later. That is a drop inside the core, and the guarantees now state it.

The first three came from reading the code for the checks, and the rounds then showed the second and the third.

Leads:

- **One flow was reordered once,** while a zone booted and the recorder was up to 5 s late. The end of one burst of 32 packets arrived before its start, 0.5 s after a gateway had withdrawn the shard's route.
  A core that delays one path by over 30 ms explains it, and so does a recorder that changes its CPU within a burst. Neither is proven.
- **`restrict` asks no host for a confirmation,** unlike `suspend`. It succeeds although the owner may not have the change. That is from reading; no round showed a late restriction.
- **A restore with a surviving member took 72 s, and another over 120 s.** That member reads its keys in over 1,000 consecutive requests, while its etcd and the new ones reject each other's connections about 80 times a
  second. The CPUs were saturated. Another such restore took 17 s.
- After TCP to a host was cut for 6 s, `status` named a dead member of a link aggregate for over 45 s.

## The repeat after the last fixes

At af5c9fe8, built with `-O1`, two groups shared six CPUs with a full build. The recorder was up to 18 s late, so only order, counters, bills and answers could be judged.

| Seeds | Options | Completed rounds | Packets | Rounds with a violation |
|---|---|---|---|---|
| 6201, 6202 | `--load 1 --fault-counts 1 4` | 27 | 803,110 | Find 5, whose subscriber the next round also reported |
| 6301 to 6303 | `--zones 0 --load 0.7` | 19 | 495,496 | One with find 5, and one with the false warning below |

No packet was reordered, duplicated, changed, counted twice, or missing from both the counters and the listed outages. The bills, the RADIUS sessions, the caps, the profiles and the restrictions agreed with the record.
The direct reproductions of finds 1 to 3 pass. Three further rounds did not complete: two reached the end of the available time, and one is find 6. That was the only restore, so the repeat has not checked one.

5. **A retry can get status 409 for a change that is applied.** A `PUT` adds a subscriber with an address or a routed prefix, and its first attempt commits at another API host meanwhile. The retry has read the name
   as free, and then finds its own binding taken. `run_tasks()` reports that error without checking that the state it read is still current. Two hosts that got one request up to 24 ms apart did so in 37 of 100 cases, and a
   further repeat always returned 200. The task should be attempted again if its request's key exists by then.
6. **A restore with a surviving member can fail repeatedly on saturated CPUs.** Three commands in a row ended with "is in the state voter". From reading: only a saved key counts as progress, a small group's partitions are
   mostly empty, and each repeat has a new generation, which discards the finished save. A larger `--timeout` should help, and was not tried.

The warning of a dead member of a link aggregate recurred without any cut of TCP: it lasted over 45 s after a zone's power failure, in a network without an aggregate.

## Promises that are weaker than in 0.3.0

These are beyond the boundaries that were agreed for this release. The reviews are [the first](review_of_replaced_tests_0_4_0.md) and [the second](review_of_zones_and_overload_tests.md) of the changed tests.

| Promise | Now | Proof |
|---|---|---|
| Established bundles need no ledger. | Their gateway must reach two thirds of the servers, and one that restarts does not count. | Reviewed |
| Packets arrive in order. | Not if the core's delays to two gateways differ by 30 ms, or a flow changes its gateway three times in 120 ms. | Reviewed |
| Every lost packet is counted. | A host that dies takes up to 500 ms of counts, or those of older packets if the owner fails too. | Reviewed |
| A rejection suspends. | Not if every account of a realm is closed. | Reviewed |
| What a failed link loses is in a listed outage. | Not if a router lacks one shard's route for under 200 ms. The agreed limit is 50 ms. | None. It is the interval of that shard's probes. |
| The same | Not the start of a fault of a link aggregate's member, and nothing under a hash of one address. | None. The reviews call the first a cost, and the second unproven. |

## Wrong guesses

- Two zones 10 ms apart lost their ledger without a fault. The kernel forwards each frame within the link emulator's `write()`, so the emulator starved. It now has a real-time priority. Five members with a delay
  still saturate three CPUs after a fault, so most rounds have no delay.
- Standbys changed several times a second in an idle group. The hypervisor withheld 27% of the time from CPUs that often slept. A busy loop at idle priority on each lowered that to under 6%.

## Not checked

The first audit's list, apart from CoA. Also: the overload of a thread; pacing, the reserve and a router's power cut under a cap; a profile's rollback; the profiles' and the enrolment's API calls; DHCPv6 delegation;
speed tests; and a zone that loses only its link to the core.
