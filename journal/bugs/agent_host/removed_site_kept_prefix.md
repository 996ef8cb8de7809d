# A removed site kept its IPv6 prefix

**Found by** a model that wrote none of the code, with `tests/faults/agent_host/removed_site_keeps_ipv6_prefix.py`.

**Symptom.** `PREFIX::2/64` stayed on the LAN interface after a removal or a suspension, and returned after a reboot.

**Cause.** The agent keeps the prefix without a session, for a fallback, and made no exception for a subscriber that may not fall back.

**Fix.** A refused site without a session takes the prefix off the LAN, also at its start.

**Test.** `SiteRoutingTest.RemovedSubscriberGivesUpItsPrefix`, and the script.
