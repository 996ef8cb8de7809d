# A site without a default route never fell back

**Found by:** a model that wrote none of the code.

**How it showed:** The uplinks had the key `gateway` in place of default routes. In an outage the status said `uplink`, and the LAN
had no path.

**Cause:** A fallback only removed the bundle's routes and the block, and relied on the main table.

**Fix:** During a fallback, a rule with the priority 32768 selects the table of one such uplink that has a carrier and an address.
It follows the main table, so a default route still wins.

**Tests:** `PolicyRoutingTest.FallbackUsesAConfiguredGatewayAfterTheMainTable`, and the fault test
`uplink_with_gateway_key_never_falls_back`.
