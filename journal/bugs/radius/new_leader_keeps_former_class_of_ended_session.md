# An ended session kept the former Class after a change of the leader

**Found by** a model that wrote none of the code.

**Symptom.** A session began and ended in an outage, and `stackbond-radius` restarted. The session had the former `Class`,
although the guide gives it that of the next answer.

**Cause.** `Accountant::unanswered_start_times_` is only in memory, and `take_outdated_sessions()` returns no other session that
has ended.

**Fix.** `AccountingSession.is_answer_pending` replaces that map. It is cleared in the ledger before the Start is sent, so a new leader
also knows that it may change the `Class` of the oldest session.

The same code left `is_class_pending` set for good if `authorization_servers` was removed while a Start waited, so that subscriber
had no further record. Both flags are now cleared in that case.

**Cost.** One optional field, and one ledger write for each session that is recorded before its answer. A leader of an earlier release
does not clear the field. If its Start arrives and the response is lost, the next leader can repeat that Start with another `Class`.

**Tests.** `AccountingTest.ANewLeaderGivesTheNextClassToTheSessionsWithoutAnAnswer`,
`AccountingTest.SendsAWaitingStartAfterTheRemovalOfTheAuthorizationServers` and
`tests/faults/radius/ended_session_has_wrong_class.py new_leader_keeps_former_class_of_ended_session`.
