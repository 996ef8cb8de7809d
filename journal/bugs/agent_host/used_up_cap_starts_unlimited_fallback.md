# A used-up cap started an unlimited fallback

**Found by** a model that wrote none of the code. With an outage policy, a site carried 111 MB on a cap of 10 MB, of which 50 MB came after a suspension.

**Cause.** The outage timer took the cap's silence for an outage, and a fallback used any default route.

**Fix.** The timer does not run while every channel is closed. During a fallback, a table of the agent sends forwarded packets only to the default routes of
other interfaces than the closed ones.

**Tests.** `SiteRoutingTest.AFallbackAvoidsAClosedUplink`, `tests/faults/management/used_up_cap_starts_unlimited_fallback.py`.
