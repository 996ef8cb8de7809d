# A takeover on a busy host counted filtered packets as delivered

**Found by** CI at 2202462. In the third round of `restart_acknowledges_lost_packets`, two packets counted as delivered and did not arrive.
The routers' reverse path check dropped four packets in that round. Runs with few other tests on the machine did not show it.

**Cause.** Inferred from the code. A source probe passed a loose check on any route, also that of the crashed holder. If that route's
withdrawal was late and the successor's announcement later still, the router had no route for a moment after the probe had returned.

**Fix.** A successor now probes an address of each prefix (`PrefixProbes`), and only its own route returns such a probe. See
[path_states.md](../../path_states.md). The generated router files also turn the check off.

**Test.** `tests/faults/counters/restart_acknowledges_lost_packets.py`, with eight rounds in `make test`.
