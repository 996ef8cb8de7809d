# A router kept its former IPv6 prefix after it was enrolled as another subscriber

**Found by** a model that wrote none of the code. The LAN interface had both prefixes until a reboot.

**Cause.** A stopped agent leaves the prefix on the interface, and the next one ignored the state file of another subscriber, with that prefix.

**Fix.** The agent reads the prefix from any subscriber's file, and removes it unless it is its own. It removes it from every interface:
another such model showed that the configuration from `enrol` names no LAN at the first start.

**Tests.** `reenrolled_site_keeps_former_ipv6_prefix.py` and `documented_reenrolment_keeps_former_prefix.py` in `tests/faults`.
