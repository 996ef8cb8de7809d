# `key status` omits an evicted server

**Found by.** A model that wrote none of the code, during a key change in which one host missed a step.

**Symptom.** The server that lacked the new key was missing from `key status`, although it was running.

**Cause.** The command skipped evicted servers, and the others evict a server that cannot read their messages.

**Fix.** It skips only servers that have stopped in order.

**Cost.** A crashed server shows `no` until it returns or is removed, as a crashed gateway does.

**Test.** `tests/faults/keys/key_status_omits_evicted_server.py`.
