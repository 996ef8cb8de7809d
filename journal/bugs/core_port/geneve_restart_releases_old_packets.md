# A restarted Geneve gateway released its predecessor's datagrams

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** The holder's link to the router had no carrier for 1.5 s, during which the gateway crashed and started again. When the
link returned, 10 to 14 old packets reached the core after newer ones from the next holder.

**Cause:** The datagrams [waited for ARP](geneve_datagrams_wait_for_arp.md), in front of the deadline filter. The new process replaced that
filter with one that did not know the old sockets, and so passed their datagrams. A process that exited removed its filter, with the same
effect.

**Fix:** The Geneve port removes the device's unresolved neighbours before it attaches its filter, and before it removes it. The kernel
then drops what waits for them. At a start, this follows the filter's lock, so the old process can write no more. If it fails, a start
fails, and an exit leaves the filter in place. The plain-IP and TUN ports have no such queue.

**Options that lost:** *Only the next hop's entry.* The route can be missing while the link is down. *Judging unknown sockets by their
transmit time.* TCP and other gateways on the device set one too, and an exit leaves no filter.

**Cost:** Packets of other programs that wait for a neighbour on that device at that moment are dropped too, as after a failed resolution.

**Tests:** `geneve_restart_releases_old_packets` and `GeneveLinkTest.DropsTheDatagramsThatWaitForTheNeighbourAtAStopAndAtAStart`.
