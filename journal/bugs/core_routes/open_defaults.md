# The defaults left hosts and the private network open

**Found by.** A model that wrote none of the code.

**Symptom.** The Internet reached port 22 of a host at the published address. Without `private_prefixes`, subscribers reached every address of
the private network that was not the group's own. Debian's etcd ran without authentication beside the ledger.

**Cause.** The published address is on `lo`, and the routers' filter closed its other ports only for subscribers. The manual warned of the rest.

**Fix.** The filter passes only the published port and ICMP, for every source. `init` refuses a plan without `private_prefixes`, unless all
hosts are on loopback; an empty list is an explicit choice. The guide's first block disables Debian's etcd.

**Option that lost.** A default of all RFC 1918 and unique local addresses would miss a private network with public addresses, and would cut
subscribers off from a provider's resolver at the next `init`, without an error.

**Not changed.** A server's packet socket bypasses the host's output filter and IPsec. It sends only datagrams that stackbond has encrypted and
authenticated itself, so no subscriber's packet is exposed.

**Tests.** `published_address_exposes_host_services`, `InitTest.NamesTheCauseOfAWrongPlan`.
