# A fallback used the metered one of two modems with one address

**Found by:** a model that wrote none of the code, in the first fix of
[uplink_with_gateway_key_never_falls_back.md](uplink_with_gateway_key_never_falls_back.md).

**How it showed:** 27 of 64 flows left by the metered uplink.

**Cause:** A rule selected the uplink's own table, which has the hops of all modems that lease its address.

**Fix:** The fallback is a route of the main table with one hop.

**Tests:** `PolicyRoutingTest.FallbackUsesOneOfTwoModemsWithTheSameAddress`, and the fault test `fallback_uses_metered_uplink_with_same_address`.
