# A pause of a bundle's owner and holder lost upstream packets

**Found by.** A model that wrote none of the code, as a lead. A developer reproduced it. The simulator found the twins, as `early_skip`.

**Symptom.** All processes of one of three hosts paused for 0.55 to 0.8 s, with 128 shards. The worst flow lost 17 to 30 of its 200
packets per second, and once 152. They counted as `unconfirmed`.

**Cause.** The bundle gets a new owner and a new holder, and neither has its exact position. The owner skipped all packets that the site
retained, because the previous holder may have written any of them. That holder knew better, and told nobody.

**Fix.** A replaced holder reports its final positions. Only the direct successor of that tenure uses them, and only for the same session.
An owner without a position starts its term at once, but keeps the upstream packets in reassembly until the report arrives, or until 1.5 s
after the replaced holder's last grant. It tells the holder what the site retained at the start, so that a further owner skips no more.
No rule of the lease, the handover or ownership changes. Earlier releases ignore the new messages, and skip as before.

**Twins.** The commit of an aborted handover replaces a working holder (seeds 130029575, 140010456 and 130003372). The report now corrects
the owner's copy too, if it arrives before the claim. In seed 130036042 a session began during the holder's failure, and its first owner was
cut off before the site answered. An owner whose commit has created the session now tells the holder that nothing of it was written.

**Cost.** If owner and holder crash together, the bundle's upstream resumes after 1.5 s instead of about 0.6 s. Downstream packets and joins
do not wait.

**What remains.** A pause of over 1.5 s loses those packets as before. Until it ends it cannot be told from a crash, after which a resent
packet could be a duplicate, so any timeout within the 3 s leaves such a case. If only the holder pauses, the 30 to 50 ms of packets that the
owner has sent it are still lost, unless it resumes before the takeover ends. Waiting there would exceed the 1 s for a gateway fault.

**Options that lost.** *A worker that has stalled holds its records:* it did not reduce the loss on real processes. *The claim waits:* that
would stall downstream packets and joins too. *The standby confirms a bound before each write:* a standby's failure would stall the traffic.

**Tests.** `tests/faults/shard_roles/host_pause_loses_upstream.py`, `WriteBoundTest.*` and `WriteBoundsTest.*`. The script now also rejects duplicated
and reordered packets. Bundles with both roles on the paused host lose no packet. Its figure, like that of `--control`, comes from bundles with only the holder
there: 5 to 12 packets, and up to 15 on a busy machine, against an unchanged limit of 12.
