# A change of any interface could stall a server's workers

**Found by** sampling the kernel functions in which threads waited, while fault tests ran beside each other. Workers and other threads
of the servers waited in `rtnl_getlink`, at times when the RTNL lock took over 1 s.

**Cause.** `NextHopCache` refreshes a link every 5 s on the sending thread, and read the interface with `RTM_GETLINK`. That needs the
RTNL lock, which all network namespaces share.

**Fix.** `RouteQuery::find_link` reads the address and the MTU with ioctls that do not take it. Linux 6.1 still takes it for the
neighbour lookup.

**Test.** None shows the stall, because a test that holds the lock would stall every other test on the machine. The tests in
`tests/net` cover the values that are read.
