# Answers, CoA requests, manual changes and restores overwrote each other

Found by a model that wrote none of the code.

**Symptom.** The end of a CoA deleted the operator's rate plan or reverted a new address. A CoA was reverted by a late answer or an older
CoA, or became permanent. A paused leader applied an old answer. A restore undid a suspension, or made later answers count for nothing.

**Cause.** The settings were in the `BundleRecord`, and their origin in an `Authorization`. The two were read at different times, written
without a common condition, and restored from different sources. A CoA saved no former value, and only a usable answer ended it.

**Fix.** The record has the applied answer, the CoA with the values that it replaced, and the latest request.

- Each change is conditional on the revisions that it was planned from, and is planned again after a conflict.
- The leader ends an expired CoA on a thread that waits for no server. An idle release or a fence marks it as expired, because the site
  may resume the same session before the leader has looked. Replaced prefixes keep their binding keys.
- A manual change ends the override of that setting. An export has the lasting values, so its import makes no CoA permanent.
- An answer that was requested before a CoA changes only the values that return.
- Each authorizer writes a fence key before its first request, and commits on its revision. The lease's key changes too often for that.
- A request is refused if a later one has been applied. Ordering by arrival time alone would refuse good requests between hosts with
  unequal clocks, so that counts only after a wait of a second.

The fields are additions. An existing `Authorization` is adopted without being applied, which costs one write per subscriber. The values
that a CoA of the earlier release has replaced are unknown, so the answer's return. A record grows by its answer, and by its CoA.

**Tests.** `AuthorizationTest`, and in `tests/faults`: `coa_expiry_*`, `coa_outlives_its_session`, `concurrent_coa_becomes_permanent`,
`old_coa_overwrites_newer_one`, `delayed_answer_reverts_acknowledged_coa`, `paused_leader_applies_old_answer`,
`restore_resumes_suspended_subscriber`, `restore_ignores_later_answer`, `restore_makes_coa_permanent` and `restore_detaches_radius_state`.
