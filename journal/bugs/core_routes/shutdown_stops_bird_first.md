# A host's shutdown stopped BIRD before the drain

**Found by:** a model that wrote none of the code.

**How it showed:** A reboot delayed packets by 0.6 s.

**Cause:** The units had no order relative to the routing daemon.

**Fix:** The server's and the gateway's units start after it, so they stop before it.

**Tests:** The fault test `reboot_stalls_traffic`.
