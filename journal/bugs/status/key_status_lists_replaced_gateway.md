# `key status` reported the keys of a gateway that did not run

**Found by** a model that wrote none of the code.

**Symptom.** A gateway got a new id. Both its records showed `primary`.

**Cause.** The command did not check which gateway answered at a record's address.

**Fix.** It shares the check of `show gateways`. The former record shows `no` until it is removed, like any stopped gateway.

**Cost.** None.

**Test.** `tests/faults/keys/key_status_lists_replaced_gateway.py`.
