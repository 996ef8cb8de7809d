# The loss of one channel's address stops the other channel of its interface

**Found by** a model that wrote none of the code.

**Symptom.** Two channels shared an interface without a default route, and only the first had `gateway`. When its address was
deleted, the site lost its service.

**Cause.** The second channel [uses the first one's table](second_channel_loses_gateway_of_interface.md), which exists only while
the first has an address.

**Fix.** A channel without `gateway` and without a default route gets its own table, with the `gateway` of another channel of its
interface. The fallback's route vanished with the address too, and now uses the same gateway.

**Cost.** None.

**Tests.** `PolicyRoutingTest.GatewayOfAnInterfaceOutlastsTheAddressOfItsChannel`;
`tests/faults/agent_host/channel_loses_gateway_of_interface.py address_loss_stops_other_channel_of_interface`.
