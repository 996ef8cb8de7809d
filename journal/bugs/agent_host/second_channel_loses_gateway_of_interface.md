# A second channel lost the gateway of its interface

**Found by:** a model that wrote none of the code, in the first fix of
[channels_on_one_interface_share_gateway.md](channels_on_one_interface_share_gateway.md).

**How it showed:** Two channels shared an interface without a default route, and only the first had `gateway`. The second never joined.

**Cause:** The first channel's rule was restricted to its own address, although the second had no table.

**Fix:** The last table of an interface takes every source address.

**Tests:** `PolicyRoutingTest.ChannelWithoutARouteUsesTheGatewayOfItsInterface`, and the fault test `second_channel_loses_gateway_of_interface`.
