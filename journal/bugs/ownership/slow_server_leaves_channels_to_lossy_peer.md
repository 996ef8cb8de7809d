# A slow server left all channels to its lossy peer

**Found by.** `lossy_owner_of_two_servers_keeps_bundles` on a host with much steal time. Each site missed about 870 of 1,200 upstream packets.

**Cause.** The bundles had left the lossy server in time. The other one then drained itself for its stalls, because `SlowHostGuard` counted the
demoted server as available. Its route became a backup, and the lossy server, which saw no available peer, took the preferred route back.

**Fix.** A slow server drains only while half of its peers are available, which is the test that a demoted server already used. Stalls delay
packets, and loss does not deliver them. `SlowHostTest.SlowServerTakesTheChannelsOfItsOnlyPeerIfThatIsLossy` has the case.
