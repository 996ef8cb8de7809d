# Large packets vanished behind FRR with jumbo frames

FRR 8.4 cannot set a route's MTU, and nftables cannot put one into an ICMP error. The gateway dropped and counted each packet above 1,500 bytes, and the sender never learned why. It now sends
the error itself, from the subscriber's address, up to 1,000 times per second and thread. It does not fragment, because a packet would then count as several.

## Losses after an uplink's carrier

With FRR, 3 of 17 carrier losses dropped packets for up to 55 ms, and one run with BIRD for 0.8 s. I guessed that Linux's limit of one link event per second was the cause, because the test's two
veth ends have the same index, which makes an event not urgent. An event 0.2 s after another was still applied within 57 ms in all 13 trials, so that was wrong on this kernel. The route's flag is
set by a kernel thread that needs the RTNL lock, which all namespaces share. The router drops the packets before any daemon takes part, which is the boundary of a drop inside the core.
