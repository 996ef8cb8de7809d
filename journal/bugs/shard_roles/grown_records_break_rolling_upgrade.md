# Grown records separated the gateways of two releases

**Found by.** A model that wrote none of the code, by reading.

**Symptom.** A gateway refused the offers, grants and handovers of release 0.4.0, and read its heartbeats' round trip as a time. A rolling upgrade would have replaced each holder by a takeover.

**Cause.** A reader skipped fields that it did not know, but took a record that lacked a field as malformed. The change had also replaced a field, and rewritten the stored bytes of the test.

**Fix.** An `AppendedField` keeps its default if the record ends before it. The heartbeat has its round trip again, which bounds the delay when the holder sends no time of the standby's clock.

**Cost.** Beside a holder of 0.4.0, a record that was delayed by more than a round trip makes a listed outage start that much too late.

**Tests.** `StreamFormat.KeepsTheRecordsOfAStandby` and `KeepsTheRecordsOfAHolder` read the bytes of 0.4.0, and expect them at the start of today's records.
