# An ended session kept the former Class after a change of the leader

**Found by** a model that wrote none of the code.

**Symptom.** A session began and ended in an outage, and `stackbond-radius` restarted. The session had the former `Class`,
although the guide gives it that of the next answer.

**Cause.** `Accountant::unanswered_start_times_` is only in memory, and `take_outdated_sessions()` returns no other session that
has ended.

**Fix.** None yet. Store in `AccountingSession` that the session has had no answer.

**Tests.** `tests/faults/new_leader_keeps_former_class_of_ended_session.py`.
