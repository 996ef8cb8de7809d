# A replaced holder's totals were lost or inflated

**Found by.** The simulator, in the 50,000 seeds from 130000000.

**Symptom.** Downstream packets that had reached a running gateway were in no counter, or delivered ones were also `unconfirmed`.

| Seed | Cause | Fix | Test of `GatewayCountersTest` |
|---|---|---|---|
| 130023091 | Only the holder that took over could add the totals of two predecessors. After a handover they merged by the maximum. | Each total comes with the holder's own read count, so any holder can add any number of them. | `TotalsOfTwoEarlierHoldersAddUpAfterAHandover` |
| 130023543 | A witness returned totals once. Those of a crashed holder were up to 500 ms old. | It keeps four sources for later holders. A successor raises its predecessor's total to the owner's copy. | `WitnessesReturnTotalsToEachLaterHolder` |
| 130015294 | A replaced holder sent its totals once, to witnesses that then crashed. | For 30 s it repeats them on each new connection. | `ReplacedHolderRepeatsItsTotalsToRestartedWitnesses` |
| 130000282 | A replaced holder that received a handover sent its successor's accounts as totals of its own old tenure. | It adopts the first tenure when the handover arrives. | `ReplacedHolderDoesNotReportItsSuccessorsTotalsAsItsOwn` |

**Cost.** A total has two entries instead of one. A server keeps up to four more sets of them per shard, and sends them again after a
handover. No record's format changes. The effect on CPU time with 40,000 sites was not measured.

[traced_seeds.md](../../traced_seeds.md) lists what remains.
