# A listed outage was shorter than the loss

**Found by:** a model that wrote none of the code.

**How it showed:** A router lost packets for 2.9 s, and `show bundle` listed 0.3 s. Packets above 1,500 bytes were dropped
without ICMP.

**Cause:** `RouterProbes` assumed that a router sends through another one after 300 ms.

**Fix:** The outage lasts until that router returns probes again, and doubles while it does not. The routers' files give the
subscribers' routes an MTU of 1,500.

**Tests:** `LinkOutageTest.DeadLinkToOneRouterIsListedUntilItReturns`, which replaces a test of the wrong assumption.

**Cost:** An outage is listed for as long as one router is down, even if the other carries everything.

**Not fixed:** What the core sends to a crashed gateway is in no counter (`gateway_crash_loses_uncounted_packets`, expected
to fail). A dead host can count nothing. After a crash of the process alone the kernel could count, but nothing on that host
is left to report it; this was not built.
