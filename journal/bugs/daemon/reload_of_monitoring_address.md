# A reload to a wildcard monitoring address was rejected

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** A change of the monitoring address from a specific address to `0.0.0.0` on the same port failed with "address in
use", and the rest of the valid file was not applied.

**Cause.** The new listener was opened before the old one was closed.

**Fix.** On the same port the old listener closes first. It is opened again if the new address fails.

**Test.** `tests/faults/daemon/reload_rejects_wildcard_monitoring_address.py`.
