# Lossy channels still moved the bundles of earlier or delayed agents

**Found by** a model that wrote none of the code, and by reruns of the script on busy CPUs.

**Symptom.** With the agent of 15c68c6, `lossy_site_channels_move_bundle` had 8 to 10 moves. With the current one it failed 2 of 4 runs on busy CPUs,
and 1 of 2 runs in which agents and servers were stopped repeatedly for 30 to 120 ms.

**Cause.** The [earlier fix](lossy_channels_move_bundle.md) is only in the agent, and its probes get separate answers only if they are read
separately. An owner sent each receipt once, so at 70% loss only 9% of the probes ended a stall.

**Fix.** An owner that sees heavy loss in several ranges, and no working channel, sends each probe, answer and receipt eight times. Budgets per
channel and per worker bound that, because overload looks like loss too. The script then had no move in two runs with stopped processes.

These are the moves of 300 simulated sites in 65 s, with the earlier agent's stall reports patched in:

| Loss on both channels | Before | Copies of answers only | The fix |
|---|---|---|---|
| 70% | 292 to 309 | 4 to 19 | 0 or 1 |
| 85% | 144 | | About 15 |
| 70%, in bursts of ten | 174 | | About 80 |

The current agent had none in any of these.

**Cost.** Up to 140 more small downstream datagrams per second on such a channel.

**What remains.** A burst takes all copies of a receipt, or all probes of a stall, and the owner does not see loss that is only downstream. To the
servers, an earlier agent's report then looks like that about an owner that the site cannot reach. Waiting for more reports would use up
the 2 s in which such an owner must be replaced.

**Tests.** `OwnerReceiptTest.HeavyRandomLossRarelyCausesAReportableStall`; `tests/faults/ownership/lossy_site_channels_move_bundle.py --release-agent`.
The fault is in a released program, so it is a boundary. `tests/faults/ownership/loss_bursts_move_bundle_of_earlier_agent.py` asserts that the counters equal the
loss of each flow, and that each move is listed. One run had 5 moves.
