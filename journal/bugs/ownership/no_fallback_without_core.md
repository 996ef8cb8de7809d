# No site fell back when the gateways lost the core

**Found by:** a model that wrote none of the code.

**How it showed:** A site had no Internet access for 90 s, and its agent said `connected`.

**Cause:** A gateway without a path kept its terms, so the owners kept answering the sites.

**Fix:** A thread whose path has failed for 3 s ends its terms and accepts no owner until a probe returns. The owners then
refuse with `no_gateway`, as after a crash.

**Tests:** `ConfirmationTest.OwnersHaveNoGatewayDuringALongOutageOfTheCore`, and the fault test
`no_fallback_when_gateways_lose_core`. The 6 s case of `CoreOutageTest` now claims again and repeats its unsettled packets,
as a site does, with the same expectations.

**Cost:** After such an outage the sites need a new term. Downstream traffic also stops if only the upstream direction has
failed at every gateway.
