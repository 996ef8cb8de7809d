# Under a sparse load, random loss started the backup

**Found by** a model that wrote none of the code.

**Symptom.** At 4 packets per second, a backup beside a working geostationary channel carried 7 to 22% of the bytes. A repetition on real
processes with 3% loss gave 4 and 6%.

**Cause.** The scheduler [waited for a probe's round trip](random_loss_sends_on_backup_channel.md) only if a datagram had arrived within 200 ms.
Under a sparse load, a working channel is silent for longer.

**Fix.** It also waits for a silent channel, for at most the longest supported round trip. The repetition then gave 1.4%.

**Cost.** A channel that has really failed is replaced by a backup or metered one a round trip later: about 600 ms for a geostationary one.

**Test.** `FieldReportTest.RandomLossOfSparsePacketsDoesNotStartTheBackup`.
