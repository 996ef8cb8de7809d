# Packets that had reached another gateway were counted twice

**Found by.** The simulator, once its checker had an upper bound on `unconfirmed`: 20 of the 8,000 seeds from 1000000.

**Symptom.** After overlapping gateway faults, a bundle's categories added up to more than the core had sent.

**Causes and fixes.** A packet can reach the holder's account by a report, a witness's counts, a total or a checkpoint.

| Cause | Fix |
|---|---|
| A witness returned a source's counts after the source had reported the same packets. | A source's version shows whether its counts include its latest report. |
| Only a handover passed on which counts the accounts include. | The standby gets that with each change, and the checkpoint for 5 minutes. |
| A new holder's queue stayed `unreported` until it was empty, while its totals had the released part. | Each released packet leaves the count. |
| A stalled holder released its queue after the witnesses had returned the count. | It sends an empty report, and those packets then merge with its totals. |
| A failed handover left the bundles' queues in the totals and in the forwarded counts. | They count as forwarded only once the successor has committed. |
| A shard returned to its previous holder before that had reported its forwarded packets. | They merge with what the successor had received. |
| A witness without the ledger returned a successor's totals to the holder that it had replaced. | A holder applies returned counts only while nobody can have replaced it. |
| A checkpoint made held packets `unconfirmed`, and the owner's copy had them too. | The checkpoint says how many were held. |
| A replica's held packets had become `no_owner` in the owner's copy. | The two copies merge by their totals. |

**Cost.** Two optional fields in the checkpoint. The streams' formats are unchanged. One more hash lookup per packet that waits
for a takeover.

**What remains.** Of those 8,000 seeds, two count too much and three too little. Each needs several faults at once:

- Two takeovers without a checkpoint between them: the second holder's totals may or may not include the first one's (1005805).
  Only the ledger says which, and it was down.
- A successor fails before it has confirmed the forwarded packets (70001937).
- Holder and owner fail, and the next owner too before the site's first report. Lost packets are then taken for those that the
  failed holder delivered after its last copy (1003190, 1004124). No surviving process has that number.
- A core link fails and returns within a pause of its gateway of under 450 ms, so no probe shows an outage (1003555).
- A session that its site never received leaves its packets `unconfirmed` without a gateway fault (1005871). The sum is right.

**Tests.** `LossReporterTest.*`, `HeldPacketTest.*`, `ForwardedCountTest.*`, `LossReportTest.ReplacesTheOutdatedCountsOfTheWitnesses`,
`LossReportTest.ReturnedCountsMergeWithTheTotalsOfAReplacedHolder`,
`BundleAccountTest.HeldPacketsOfAReplicaMayHaveBeenDroppedBeforeTheOwnersTerm`.
