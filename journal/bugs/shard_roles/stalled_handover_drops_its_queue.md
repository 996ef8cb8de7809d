# A handover that waited for the ledger lost its whole queue

**Found by** a model that wrote none of the code, while it traced another seed. The plans with ledger stalls permit counted losses, so none had failed.

**Symptom.** The ledger stopped between a drain's handover and its commit, and every downstream packet of the shard in the next 1.4 to 1.9 s was lost and counted.

**Causes.**

- After an abort, the holder released its queue at once. The bundles still had the tokens of their ended terms, so nothing waited for the owners' claims.
- With a third gateway, the witnesses reported the waiting holder as silent. That gateway's takeover could precede the successor's commit when the ledger returned.

**Fix.** The resumed holder clears the tokens. In a planned handover, the holder renews its lease for as long as the successor answers its keepalives, which it now sends every 50 ms.
Delaying the third gateway after every outage of the ledger was not built, because it would also delay the takeover of a failed zone.

**Result.** Of 102 simulated stalls of 0.1 to 3.5 s, 97 lose nothing.

**Not fixed.** The other five lose one or two packets. The aborted commit applies when the ledger returns, and ends the terms like a takeover, with the packets that are in flight.

**Cost.** If only the successor lacks the ledger, the holder resumes after 1.9 s, where a third gateway could take over sooner.

**Test.** `StalledGatewayDrainTest`.
