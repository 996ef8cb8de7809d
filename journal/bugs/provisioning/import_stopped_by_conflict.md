# An import that met another command failed after some rows

Found by a review of the documents.

**Symptom.** If another command or RADIUS bound a row's name, address or prefix after the check, or removed its subscriber, the import
reported an error although it had written other rows.

**Cause.** Each row is its own transaction, because etcd bounds their size, and nothing kept the checked state until the last one.

**Fix.** After its check, an import takes a lock key, checks again, and renews the key for each chunk. A transaction that adds a
subscriber, a binding, a key or a pool requires that key to be absent, which costs no further request. Suspensions, rates and removals
do not wait. A row whose subscriber is removed meanwhile counts as applied before the removal. Undoing the written rows instead
would already have ended sessions and started quarantines.

**Cost.** An import checks its rows twice. The changes above wait for it, and with them their batch of RADIUS answers; after a killed
import they wait 10 s. Still possible: an interrupted or paused import is partial, and an enrolment or a program of an earlier release ignores the lock.

**Tests.** `Provisioning.AnotherCommandCannotMakeAnImportFailAfterItsFirstRow`, `Provisioning.ARemovalDoesNotMakeAnImportFailAfterItsFirstRow`.
