# A RADIUS database that refused writes suspended valid subscribers

**Found by** a model that wrote none of the code, in the fix of [radius_database_outage.md](radius_database_outage.md).

**Symptom.** With the guide's set-up and a write lock on the database, a valid account got four rejections and was suspended.

**Cause.** FreeRADIUS turns an acceptance into a rejection if its `post-auth` section cannot log it. The guide changed only `authorize`.

**Fix.** Step 1 of the guide makes that failure harmless. An existing server needs the command too; no client can tell this rejection from a real one.

**Test.** `tests/faults/unwritable_database_suspends_subscribers.py`, which runs the guide's command.
