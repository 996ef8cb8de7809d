# Upstream packets were acknowledged before the router accepted their source

**Found by:** a model that wrote none of the code.

**How it showed:** After a gateway's restart, `delivered_packets` exceeded the received packets by exactly the routers'
`IPReversePathFilter`.

**Cause:** A shard that is acquired from the ledger is announced when it is served, and its backlog was written at once. The
thread's probes used another shard's source, and confirmed it.

**Fix:** `SourceProbes` sends a probe from each IPv4 prefix of such a shard, and again after the path has failed. The shard's
upstream packets wait for them. The routers' new files also turn the check off. The fault test turns it on again, so that it
still tests the gateway.

**Tests:** `ConfirmationTest.PacketsWaitUntilThePathAcceptsTheirSource`, and the fault test
`restart_acknowledges_lost_packets`.

**Cost:** The packets wait for BGP, and for 1 s if the core rejects one of the prefixes for good.

**Not fixed:** A router with a loose check can still drop IPv6 packets at that moment, and the first packets of a new prefix.
Loss between two probes cannot be seen at all: a router acknowledges nothing, so the gateway's inputs are the same with and
without it (`core_link_loss_counted_as_delivered`, expected to fail). `qdisc_drops_counted_as_delivered.md` covers the host's
qdisc. Tail drops now count with Geneve too (`GeneveLinkTest.ReportsWhatTheQdiscDropsAsFailed`).
