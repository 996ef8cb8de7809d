# The former `lan_interface` kept the site's IPv6 prefix

**Found by** a model that wrote none of the code, as a lead. A developer reproduced it.

**Symptom.** After a change of `lan_interface` and a restart of the agent, both interfaces had the prefix. The route to the former one
came first, so the new LAN had no IPv6.

**Cause.** A stopped agent leaves the prefix on its interface, and the next one removed only another subscriber's prefix.

**Fix.** An agent with `lan_interface` removes `PREFIX::2/64` from every other interface when it starts.

**Cost and limits.** An agent without that key leaves its own subscriber's prefix where it is, because an administrator may have assigned it.

**Tests.** `SiteRoutingTest.PrefixMovesToAChangedLanInterface`; `tests/faults/agent_host/changed_lan_interface_keeps_prefix.py`.
