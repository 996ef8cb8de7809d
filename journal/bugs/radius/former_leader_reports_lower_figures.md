# A former RADIUS leader lowered a session's figures

Found by a model that wrote none of the code.

**Symptom.** After a pause, an old Interim-Update followed the successor's Stop.

**Cause.** `LeaderLease::poll` took a released lease without reporting that it had lost it, so the old accounts stayed
in memory.

**Fix.** It reports the loss first, which costs 1 s. A pause between the check of the lease and the system call that
sends can still delay a datagram, as the network can; RADIUS has no fencing.

**Tests.** `LeaderLease.ReportsALossAlthoughTheSuccessorHasReleasedIt` and
`tests/faults/radius/former_leader_reports_lower_figures.py`.
