# A removed server never registered again

Found by a model that wrote none of the code.

**Symptom.** A server that was cut off, evicted and removed returned, announced the preferred route and served nothing.

**Cause.** The watch delivered the eviction with the deletion, and `Membership` noticed only a higher revision.

**Fix.** A missing record counts as an eviction once the directory has reached the registration's revision.

**Tests.** `tests/faults/ownership/removed_server_never_registers_again.py`.

**Cost and limits.** None.
