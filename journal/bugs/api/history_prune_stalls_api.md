# The daily prune made the API answer 503

Found by a model that wrote none of the code, with an audit log of 240,000 records.

**Symptom.** While `history prune` deleted 40,000 of them, the API said for 12 s that the ledger did not answer.

**Cause.** The event feed searched all of its positions for each update with a deletion, on the thread that also refreshes the copy of the ledger.

**Fix.** It collects the deleted keys, and searches when they are a sixteenth of the positions, or before it answers a request.

**Test.** `Faults.history_prune_stalls_api`.
