# Geneve probes were 20 bytes too small

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** The router's MTU fell from 1,556 to 1,550. Every full-size upstream packet was lost, acknowledged and counted as
delivered, and `status` showed no fault.

**Cause:** A subscriber's packet has the position option of 20 bytes. A probe had no option, so it passed.

**Fix:** A probe has a padding option of the same size. It is not critical and has another class, so a core that reads positions sees none.
The other ports add nothing to a packet. The router of `fixture/geneve_group.py` took any option for a position, and now checks the
class and the type.

**Cost:** A path with such an MTU now counts as down, also for small packets, as one with a smaller MTU already did.

**Tests:** `geneve_probe_misses_mtu_mismatch` and `GeneveLinkTest.PadsAProbeToTheSizeOfTheLargestPacket`.
