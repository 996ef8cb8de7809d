# A restore gives a connected site's prefix to a removed subscriber

**Found by** a model that wrote none of the code.

**Symptom.** While a server lacked the ledger, a subscriber was removed, and one in another shard got its prefix. The holder and
standby of the first shard crashed with the ledger. The restore took the prefix from the connected site, whose gateway was running.

**Cause.** [Without a gateway of that shard](restore_prefers_stale_server_to_gateway.md), the stale server's record ranks above
the gateway's newer one.

**Fix.** A binding has one subscriber at each revision, so the restore ranks the claims by the latest revision at which a copy shows
them: a server's record or a gateway's notices. The [cluster's generation](second_restore_revives_removed_host.md) goes first, because
each restore starts the revisions again. The rule covers addresses too.

**Cost.** None.

**Limit.** No running process knows of the removal, so the subscriber returns, without the prefix and with a warning. A gateway of
15c68c6 exports no revision, and still ranks below a server.

**Tests.** `RestoreTest.GivesABindingToTheSubscriberWithTheLatestCopy`, `tests/faults/restore/restore_gives_prefix_to_removed_subscriber.py`.
