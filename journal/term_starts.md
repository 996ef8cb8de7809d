# The site repeats where its last terms began

Extends [counter_rows.md](counter_rows.md). All figures are simulated.

## Problem

An owner can begin a term at the site and fail before the holder has heard from it. After an earlier failure of the holder, two facts ended with that owner.

| Fact | Effect of its loss | Seeds |
|---|---|---|
| The first upstream packet that no gateway can have written | The next owner skipped all that the site retained, about 1 s more than necessary. | 731001666, 830005355, 901031235, 901045585 |
| How many downstream packets the site had settled | The account guessed that a silent owner had sent nothing, and gave the deliveries to the failed holder's uncopied end. Up to 17 delivered packets counted as lost. | 901001669, 901048184 |

The site has both.

## Design

Its attachment lists the last three earlier terms, each with both numbers.

- **Write bound.** The account in `ClaimAccepted` names each term's writer. If the new term has no position, the terms of the tenures since the latest takeover had none either, so the site's
  start of any of them is a bound. The trunk needs no new field. The owner waits one round trip for the attachment, and only if the account has such a term and a bit in the settings says that it would help.
- **Counts.** The owner writes the settled count into the rows of the terms without a report, if a holder has failed. The guess (`silent_count`) is deleted.

## Options that lost

| Option | Why |
|---|---|
| The holder names its first term, and any later term of the site is a bound | A new holder whose watch lags can grant an old epoch, after its predecessor has written packets of the next one. Only exact membership is safe. |
| Only the terms of the same writer | My first version. In seed 1131001088 a handover came between the two owners. |
| Send the starts with each settings frame | A frame that 0.3.0 ignores must end its datagram, and the settings begin one. |
| Send the attachment before the settings are confirmed | The largest attachment and the repeated frames exceed 548 bytes. |
| Apply the guess only if the failed holder's owner has failed too | It fixes both seeds, and still guesses when three processes fail. |

An agent of 0.3.0 sends no starts. It keeps the first effect, and in place of the second some of its lost packets can be uncounted in the listed outage.

## Evidence

Each reduced plan was run with 24 seeds. The six failed 1, 1, 2, 1, 1 and 8 times before, and never since. `WriteBoundTest.ResendsThePacketsOfATermThatNeverReachedTheNewHolder` was the known issue's test.
