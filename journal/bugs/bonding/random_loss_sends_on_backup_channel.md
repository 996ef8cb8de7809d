# Random loss on a geostationary channel started the backup

**Found by** a model that wrote none of the code.

**Symptom.** At 1% of loss, 6 to 16% of the bytes used a backup or metered channel.

**Cause.** One overdue receipt stalls a channel until a probe's receipt, up to a round trip later. The scheduler waited for a fixed 200 ms.

**Fix.** If only channels with a more expensive policy remain, the scheduler waits up to one round trip longer, as long as a datagram has
arrived on the stalled channel within 200 ms. The backup now carries at most 0.1% in that test.

**Cost.** A channel that fails in only one direction is replaced by a backup or metered one up to a round trip later. Packets wait during a
stall that the backup used to cover.

**Tests.** `FieldReportTest.RandomLossOnAGeostationaryChannelDoesNotStartTheBackup`; `tests/faults/bonding/random_loss_sends_on_backup_channel.py`.
