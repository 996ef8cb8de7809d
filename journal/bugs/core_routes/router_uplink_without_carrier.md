# A router kept using an uplink without a carrier

**Found by:** a model that wrote none of the code.

**How it showed:** No site had upstream traffic for 75 s after a cable was pulled, and all of it counted as delivered.

**Cause:** Linux keeps such a route, and BIRD notices a dead one only in a scan, which ran every 60 s.

**Fix:** The routers' files set `ignore_routes_with_linkdown` and scan every second.

**Tests:** The fault test `router_carrier_loss_stops_upstream`.

**Cost:** New files for the routers, and the scans' CPU time.

`router_drops_packets_until_its_scan.md` covers the packets that arrive before the scan.
