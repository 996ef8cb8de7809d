# A pool or a routed prefix captured the addresses of the group

**Found by:** a model that wrote none of the code.

**How it showed:** `--routed-prefixes 10.0.0.0/8`, or a pool with a gateway's or a published address, cut every gateway's
host off from the ledger, BGP and the servers. The record could not be removed, because the ledger had lost its quorum.

**Cause:** `sb_receive_frame` took every packet whose destination was in its table, also one for the host itself.

**Fix:** `AddressPolicy` lists the reserved addresses: the host's own, which it follows by netlink, and those of the routers,
the ledger and every registered server and gateway. The BPF program leaves their packets to the host, the port drops
subscribers' packets with such a source, and the gateway does not announce a prefix that could win against the route of such
an address. This holds for records that are already stored and for hosts that are added later.

**Tests:** `IpLinkTest.LeavesTheHostItsAddressesInsideAPoolOrARoutedPrefix`,
`IpLinkTest.AnnouncesNoPrefixThatWouldAttractAnAddressOfTheGroup`. The six fault tests, such as `routed_prefix_stops_group`,
passed with this change alone, before `stackbondctl` refused the records.

**Cost:** A hash lookup in the kernel for each downstream packet.
