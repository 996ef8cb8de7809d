# Review of the tests that changed with zones and overload

A model that wrote none of the code read the changes from 9247cb1a to f864cbe9: the existing tests, the checker, the seed gates, the guarantees and the known issues.
It ran nothing, so every verdict rests on the code and the journal's proofs. No seed count fell, the gates of `faults` and `core` are unchanged, and no existing script left CI.

## Weakened without justification

| Change | Why it does not hold | What to do |
|---|---|---|
| `BestChannelTest.APolicerIsNotTakenForRandomLoss` measures seconds 8 to 20 instead of 0 to 20. | The test was right, and the product regressed to 70 to 80% beside a call. The target is 80% in the first 10 s. | Restore the window as an expected failure. It now has a known-issues row. |
| The four-site case of `lossy_published_port_looks_healthy` had to fail. As `lossy_published_port_of_few_sites_looks_healthy` it accepts both results. | It has no bound, so only its set-up can fail. The case is no boundary: the same modem is lossless through another server. | Make two sites enter at the lossy server, and expect a failure. Bound the new `looping_router_loses_unlisted_packets` too. |
| The excuse for a dead hash bucket applies before *any* fault of the gateway. | Its proof covers a fault that prevents the detection. After a pause of 60 ms or a lossy fabric, the probes still find the bucket and can list its start. | Require that the fault lasts until the bucket's repair or detection time, or ends the tenure. |
| `can_have_lease` marks a gateway without a lease as impaired. | Only the stall rule needs that. The same mark also widens the excuses for skipped upstream packets (`list_gateway_failures`), unbilled bytes (`may_lose_counts`) and a crash's losses (`find_crash_intervals`), although that gateway runs and has its counts. | Record it apart, and read it only in the stall rule. |

## Justified

| Change | Reason |
|---|---|
| A stall is excused without the ledger and two thirds of the servers. `ShardLeaseTest`, `ShardRoleTest`, `StallCheck` and `PausedWitnessTest` follow. | The design states the limit, and the [proof](lease_by_servers_or_ledger.md) holds: the other third may have the ledger and take over. A restarted server must catch up before it votes. That is weaker than 0.3.0, and the guarantees now say so. |
| Queued packets behind a failed owner and holder (`count_hidden_packets`) | Loss is what entered minus what arrived, so it falls short by at most the uncopied packets, which are a stated boundary. The first version needed no fault of the owner and accepted any outage; 2238556f matches the proof. |
| A link failure within a pause of at most 450 ms | The holder has the same input without the failure, and reports the time. The check is loose, because any later rise of `unobserved_ms` satisfies it. `UnobservedTimeTest` asserts the sum. |
| A dead hash bucket before a crash | The input and the harm are those of a short fault of a member, which was already exempt. It is a cost and no impossibility: each outage could start 3 s earlier. |
| A flow that pauses as it leaves a slower path can be out of order. | A tail and a return [give the same input](arrival_times.md), so one of them must lose. `FlowSequencerTest` asserts the choice. |
| The new `zones` gate allows 5% of late seeds, and at first 3%. | 27 of 1,500 new seeds were late, so 5% of 300 is four standard deviations away, as in [seed_gate.md](seed_gate.md). It does not show the target of 0.1%, which is missed. |
| The tests of `scheduling` and `duplicate_sparse_flows` are deleted. | The design deletes those options. A user of the second loses the protection against a clean channel's first black hole. |
| The pauses of `UnobservedTimeTest` are 2 s apart. Two bounds of outages are wider, by 20 and 50 ms. | A host that stalls often now drains itself. The fixtures now have a witness, as every real group does. |
| The overload test no longer spares a small packet within a bulk flow. | It still spares calls and light bundles, and adds a bulk flow of small packets. |
| A new routed prefix is tested 10 ms later. The simulator repeats a query during a handover, and may use a site's earlier status. | A new test covers the first 10 ms. A missing counter still counts as 0. |

## As strict or stricter

- `late_join_after_long_outage`, `restore_loses_upstream_packets`, `lossy_owner_of_two_servers_keeps_bundles` and the three scripts of partitioned groups must now pass, with their triggers and limits.
- `server_crashes_stall_holder_without_standby` keeps its limit, and its set-up now matches its description.
- The excuse for unbilled bytes, RADIUS's random faults, the restore's model and the `drains` plans are stricter. The scenarios of `tests/run` that judged epochs still do.
- A silent router first ended an outage after 10 s, which hid losses under a longer hold time. It now waits for the longest one.

## Known issues

Two deleted rows were closed by the excuses above and not by a fix: the rate plan's queue, and the link aggregate's member. So were two of the seven seeds of overlapping faults.
The TUN port's row has a fix, but no test of a crash.

CI has no test for the rows of a holder with 30% of loss, the `zones` seeds 310001323 and 310000558, the crash of a third of the servers, and the transfer beside a call. Seed 108 only counts as late.
Seed 310001323 has uncounted loss and needs a reduced plan. `SideArbiterTest.ThirdOfTheServersLetsTheOthersReturn` allows 5 s and reads no other verdict.
Three subscribers can now demote a server, although subscribers are untrusted. The guarantees list that as a limit, without a proof or a test.

## Where the time goes

The figures of [that table](where_the_time_goes.md) agree with the runs' reports, after five corrections in 8db707bf. The valid run with 8 crashes broke the limit of 3 s, and now has a row.
The dilated run did not judge `epoch_order`. The limit of 6,000 dials a second is only the highest rate that ran: the next was 15,000. The limits, the simulated gain of the address order and the core-hours were not checked.

## After the review

- The policer test also bounds its first 20 s again, as a known issue, and the three zone seeds are stored plans that must fail.
- `data_cap_is_exceeded` runs its irtt server with `-i 0`. That server had dropped the burst that follows a failover's pause of about 120 ms, and had logged exactly
  as many drops as the call lost. A second model checked the change: the expected loss is still 0, but the script no longer limits that pause by accident.
- The two intermittent scripts still have no bound. A gateway's fault now ends the excuse for a dead bucket only if it outlasts the detection or ends the tenure, and only the stall rule reads that a lease is impossible.
- `zone_failure_stalls_sites --backbone` failed once in CI, with every stall within its limit. Before the fault, one of four servers on three shared CPUs was not ready, and
  `status` reported that risk. Why it was not ready is unknown. The set-up now waits until all servers are ready, and logs any that is not. No second model has checked this change.
