# An owner without the ledger stayed with a replaced holder

**Found by.** A model that wrote none of the code.

**Symptom.** A holder was paused for 1 s while its host, which was also the owner, lacked the ledger. The bundle stalled for 4.8 s,
and its upstream packets of that time were lost as `unconfirmed`.

**Cause.** An owner learned of a takeover only from the ledger. The resumed holder answered its heartbeats, so the bundle moved only
when that holder ended the terms, after 4 s. The next owner lacked the position, and skipped what the site had sent.

**Fix.** While a holder reports that it has no lease, the owner sends `open` for the shard to every other gateway thread. Only a holder
with a lease answers, and the owner claims its bundles there with their positions. Gateways of 15c68c6 answer in the same way.

**Option that lost.** Moving the bundle after 1 s would still lose the packets of that second.

**Cost.** Two signals to each gateway thread, for each worker and each shard that loses its lease.

**Tests.** `HolderSearchTest.*`; `tests/faults/shard_roles/owner_without_ledger_keeps_replaced_holder.py`.
