# A drained gateway did not replace a holder without a core path

**Found by.** A model that wrote none of the code.

**Symptom.** One of two gateways was drained, and BIRD died on the other's host. The shard carried nothing.

**Cause.** A drained gateway offered only to a silent holder. A holder without a path renews its lease, and hands over only to a
standby.

**Fix.** A holder without a standby that has had no path for 1 s sets `is_standby_unfit`. A drained gateway then offers, and gets
the shard if its probes return. Otherwise it is removed after 1 s and tried again 1 s later, so its drain or shutdown still ends.
A gateway of 15c68c6 does not offer.

**Cost.** During a router's failure, a drained gateway causes about three commits per 2 s for each shard that has no other
standby.

**Tests.** `ShardLeaseTest.DrainedGatewayReplacesAHolderWithoutACorePath`;
`tests/faults/shard_roles/drained_gateway_ignores_holder_without_core.py`.
