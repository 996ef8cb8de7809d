# A restore gives a connected site's prefix to a removed subscriber

**Found by** a model that wrote none of the code.

**Symptom.** While a server lacked the ledger, a subscriber was removed, and one in another shard got its prefix. The holder and
standby of the first shard crashed with the ledger. The restore took the prefix from the connected site, whose gateway was running.

**Cause.** [Without a gateway of that shard](restore_prefers_stale_server_to_gateway.md), the stale server's record ranks above
the gateway's newer one.

**Suggested fix.** Rank the claims to a binding by revision, with a gateway's `notice_revision`, before their source.

**Test.** `tests/faults/restore_gives_prefix_to_removed_subscriber.py`, which is expected to fail.
