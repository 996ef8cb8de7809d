# Two channels on one interface used the first one's gateway

**Found by:** a model that wrote none of the code.

**How it showed:** Two modems shared a segment, and each channel had its own `source_address` and `gateway`. Both were up, and the
site lost its service when the first modem failed.

**Cause:** The first channel's rule for the interface preceded the second channel's rule for its address.

**Fix:** If a later table has the same interface, that rule also names the channel's addresses. A channel without
`source_address` leaves out the addresses that other channels of its interface name.

**Tests:** `PolicyRoutingTest.ChannelsOnOneInterfaceUseTheirOwnGateways`, and the fault test `channels_on_one_interface_share_gateway`.
