# A long Class displaced the type and the figures of accounting records

**Found by** a model that wrote none of the code.

**Symptom.** With about 4,000 bytes of `Class`, records had no `Acct-Status-Type`, so the session was never billed.

**Cause.** FreeRADIUS's encoder silently drops the attributes beyond 4,096 bytes, and `Class` preceded the type and the figures.

**Fix.** Each record has the leading values of `Class` that fit into the session's Stop. All records have the same ones, because a
server may derive the session's identity from them.

**Cost.** The values beyond about 3,900 bytes are not reported. No RADIUS packet can hold them.

**Tests.** `AccountingTest.EveryRecordOfASessionHasTheClassesThatFitIntoItsStop` and
`tests/faults/radius/large_class_truncates_accounting_records.py`.
