# A restore gave a connected site's address to a removed subscriber

**Found by** a model that wrote none of the code.

**Symptom.** While a server lacked the ledger, a subscriber was removed, and another got its address and prefix. The restore gave
both back to the removed one, although the running gateway knew of the changes.

**Cause.** The restore ignored a gateway's record without an address, and ranked every server's record above every gateway's.

**Fix.** A record ranks last if a gateway has a higher epoch of it without an address, so it loses each binding that another
subscriber uses. The restore does not remove the subscriber, because an earlier restore can also have cleared the address, and a
removal is final. It names the subscriber in a warning.

**Cost.** None.

**Limit.** A removal that only gateways know is still lost. If no running gateway has the removed subscriber's shard, the
[revisions decide](restore_gives_prefix_to_removed_subscriber.md).

**Tests.** `RestoreTest.RanksARecordLastIfAGatewayHasANewerOneWithoutAnAddress`,
`tests/faults/restore/restore_prefers_stale_server_to_gateway.py`.
