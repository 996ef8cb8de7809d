# The status counted a replaced gateway twice

**Found by** a model that wrote none of the code, in the fix of [gateway_drain_of_old_record.md](../provisioning/gateway_drain_of_old_record.md).

**Symptom.** A failed gateway's replacement had its address and a new id. `status` showed four ready gateways of three.

**Cause.** Only `drain` compared the responder's id with the record's.

**Fix.** Every query of all gateways does, and reports the old record as unreachable. The traffic figures take each responder once.

**Test.** `tests/faults/status/status_counts_replaced_gateway_twice.py`.
