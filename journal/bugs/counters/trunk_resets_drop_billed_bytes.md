# Repeated trunk resets left received bytes unbilled

**Found by.** Two models that wrote none of the code: one by reading, and one on real processes.

**Symptom.** An owner was cut off, and the next one's trunks were reset every 100 ms. About 196,000 bytes that the site had received were never billed.

**Cause.** Eight later terms folded the first owner's unfinished one, so its final account was ignored. `SiteLimiter` looked for a failed owner only among the unfolded terms, and refused the site's totals too.

**Fix.** It also accepts the site's total of received bytes if the session has folded terms, and no later one has a report.

**Not chosen.** Keeping every term until its final account: a crashed owner sends none, and 30 s of resets are 300 terms in each replica. So the late final account is still ignored. The bytes are billed from the
site's totals, and the term's undelivered packets count as `owner_failure` instead of by their own reason.

**Tests.** `SiteLimiterTest.SiteTotalsBillAFailedTermThatWasFolded`; `tests/faults/counters/trunk_resets_drop_billed_bytes.py`.
