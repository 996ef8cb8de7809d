# A long outage of the RADIUS database suspended valid subscribers

Found by a model that wrote none of the code.

**Symptom.** After 9 s without its database, FreeRADIUS had rejected a valid account four times, and the site was suspended.

**Cause.** By default a failed query gives an Access-Reject without a reason.

**No client can fix this.** Take one run in which the database fails at time T, and one in which all accounts are closed at T. The client
receives the same packets in both for as long as the outage lasts, also for any other account that it asks about as a control.
Status-Server does not query the database. The client must suspend within seconds in the second run, so it does in the first.
More confirmations only move the limit.

**Fix.** The server can tell the two apart. Step 1 of the guide now makes it give no answer when `sql` or `ldap` fails, which the client
treats as an outage. An existing server needs that command too.

**Tests.** `tests/faults/long_database_outage_suspends_subscribers.py` passes with the guide's set-up.
`tests/faults/radius/rejecting_server_suspends_in_database_outage.py` is expected to fail.
