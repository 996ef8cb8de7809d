# A request that had timed out undid later changes

Found by two models that wrote none of the code: one with a cut-off API host, and one with a record of requests under faults.

**Symptom.** A profile's `PUT` got 503, another host confirmed the former profile, and the failed request replaced it 20 s later. Eight subscribers got the rate of a request that its
client had given up. A `drain` that had timed out could likewise follow an `undrain`.

**Cause, fix and cost.** See [the design](../../request_fences.md).
A tester of the fix found that `web --api` kept its own connection open after its client had left. It now ends it (`Faults.relay_applies_abandoned_request`).
If the relay never learns of that end, a slow handshake with the API host still hides up to 5 s of the request's age.

**Tests.** `RequestOrder.AChangeAppliesAtMostOnceAndNeverAfterALaterConfirmedOne`, `Faults.paused_api_applies_abandoned_request`, `Faults.cut_off_api_applies_abandoned_request`.
Two tests expected a repeated command to leave the ledger's revision alone, which was the bug. They now compare every value, and every revision except those of the fences.
