# A wrong clock falsified session times and the status of RADIUS

Found by a model that wrote none of the code.

**Symptom.** A clock that was a day ahead for 4 s made a session of 12 s last 86,404 s. A killed instance whose clock was ahead stayed
the leader in `status`, and a working one whose clock was 30 s behind was down.

**Cause.** A session's update time was the maximum of all clock readings. `status` compared the clocks of two hosts.

**Fix.** The leader compares each interval with the monotonic clock, and stores a step in the session's new field `clock_offset`.
Instances and `stackbondctl` both take the status time from the servers' lower median. Records use the servers' time if several
hosts contradict the leader's. A step of the majority's clocks between one leader's last update and the next one's first still counts,
because no monotonic clock spans that interval.

**Cost.** Each instance queries the servers every 5 s, and `radius status` once. A leader of an earlier release ignores `clock_offset`.

**Tests.** `AccountingTest.AStepOfTheClockChangesNeitherTheDurationNorTheTimeOfTheStop`, `RadiusStatus.JudgesInstancesByTheClocksOfTheServers`,
`tests/faults/radius/clock_step_falsifies_session_time.py`, `tests/faults/radius/clock_offset_falsifies_radius_status.py`.
