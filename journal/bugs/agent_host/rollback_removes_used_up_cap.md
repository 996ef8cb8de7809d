# A replaced router rolled back the profile that had its used-up cap

**Found by** a model that wrote none of the code. The cap had closed the only working line. After 60 s the router had no cap, and the SIM carried 13 to 72 MB.

**Cause.** The trial took the cap's silence for a failure of the profile.

**Fix.** A rollback keeps the caps of the received profile, so a cap is never its cause. A refusal, such as a suspension, does not count either.

**Cost.** A cap with `"off"` that is set too low on a site's only channel is no longer undone.

**Tests.** `ManagedRouterTest`, `ProfileTrackerTest.ARollbackKeepsTheCapsOfBothProfiles`, `tests/faults/management/replaced_router_loses_used_up_cap.py`.
`AnOutageRollsBackOnlyAProfileThatCanBeItsCause` had demanded this rollback.
