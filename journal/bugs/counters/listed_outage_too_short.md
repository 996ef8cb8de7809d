# A listed outage was shorter than the loss

**Found by:** a model that wrote none of the code.

**How it showed:** A router lost packets for 2.9 s, and `show bundle` listed 0.3 s. Packets above 1,500 bytes were dropped
without ICMP.

**Cause:** `RouterProbes` assumed that a router sends through another one after 300 ms.

**Fix:** The outage lasts until that router returns probes again, and doubles while it does not. The routers' files give the
subscribers' routes an MTU of 1,500.

**Tests:** `LinkOutageTest.DeadLinkToOneRouterIsListedUntilItReturns`, which replaces a test of the wrong assumption,
and the fault tests `listed_outage_omits_lost_packets` and `large_downstream_packets_vanish`.

**Cost:** An outage is listed for as long as one router is down, even if the other carries everything.

**Not fixed:** What the core sends to a crashed gateway is in no counter (`gateway_crash_loses_uncounted_packets`, expected
to fail). For a dead host or link there is no fix: the surviving processes receive the same whether the core sent one packet
there or a thousand. After a crash of the process alone, the kernel's maps still have the counts. The next process could open
them only with `CAP_SYS_ADMIN` or from a pinned copy, and could not tell which of the packets that its predecessor had read are
in an account. This was not built. In the deployment guide's set-up, a killed process lost 122 of 1,000 packets a second, all within
a listed outage of 146 ms. `crashed_process_keeps_its_routes.md` removes the one cause found of a much longer loss.
