# The 16th waiting session got no Stop when RADIUS returned

**Found by** a model that wrote none of the code.

**Symptom.** A suspended subscriber's session stayed open until the next Interim-Update, up to 600 s later. That time was in
`Acct-Session-Time`.

**Cause.** A full account never closed its last session, and nothing updated the account when it had room again.

**Fix.** The last session ends when its site disconnects, and is reopened if a further session must be merged into it. No record
of it has been sent by then. The account is also updated as soon as it has room, which gives a connected site its own session.
That alone would have billed the rest of the outage as session time.

**Cost.** None. A merged session still includes the time between its parts.

**Tests.** `AccountingTest.AMergedSessionEndsWhenItsSiteDisconnects`, `AccountingTest.MergesSessionsDuringALongOutage` and
`tests/faults/radius/merged_session_stays_open.py`.
