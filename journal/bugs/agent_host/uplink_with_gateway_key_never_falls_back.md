# A site without a default route never fell back

**Found by:** a model that wrote none of the code.

**How it showed:** The uplinks had the key `gateway` in place of default routes. In an outage the status said `uplink`, and the LAN
had no path.

**Cause:** A fallback only removed the bundle's routes and the block, and relied on the main table.

**Fix:** During a fallback, the main table gets a default route through one such uplink that has a carrier and an address.
Its metric is 2^31 - 1 minus `first_routing_table`, so another default route still wins.

**Tests:** `PolicyRoutingTest.FallbackUsesAConfiguredGatewayAfterTheMainTable`, and the fault test
`uplink_with_gateway_key_never_falls_back`.
