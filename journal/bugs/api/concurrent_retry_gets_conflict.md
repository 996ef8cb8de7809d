# A concurrent retry got 409 for its own address

Found by a model that wrote none of the code, with one request at two hosts.

**Symptom.** For a quarter of 100 names, one of the two hosts said that the address "is bound to the subscriber with id 1", which was that subscriber.

**Cause.** An attempt reads the name before the bindings. Only a commit checked that the two belonged together, and an error has none.

**Fix.** Before an error is reported, the name's revision is read again, and a change starts a new attempt. That also covers two equal commands.

**Tests.** `RequestOrder.AConcurrentRetryDoesNotConflictWithItsOwnAddress`, `Faults.concurrent_retry_gets_conflict`.
