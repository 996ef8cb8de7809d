# A replaced holder's counts were ignored after eight further terms

**Found by.** Seed 901006767: a holder pauses for 30 s, and key changes start a term every 3 s.

**Cause.** The limit of eight terms folded the paused holder's term together with its gateway row, because the term corrects that row. The 11 packets that it dropped on its return came too late.

**Fix.** The fold keeps the row, and writes into it how many handed packets the folded terms explain. A late copy then adds its drops, and what it has handed beyond that number is `unconfirmed`.
An absolute number and not the difference, because the late copy would otherwise be corrected twice. My first version showed the rest as `pending` once the same process held the shard again.

The sweep had the same effect on a holder that was cut off for over 10 to 20 minutes. After a takeover it now keeps the previous tenure's rows, about 30 bytes each, and no
term waits for a row any more. Counts are still lost if the shard moves again and the holder stays away for a whole further sweep.

**Tests.** `GatewayCounters.FoldsOldRowsAndKeepsTheirFigures`, `AccountTest.LateRowOfAReplacedHolderCountsAfterItsTermWasFolded` and the plan `holder_pauses_for_many_terms`.
