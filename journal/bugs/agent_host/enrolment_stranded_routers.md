# `enrol` stranded a router

**Found by** a model that wrote none of the code.

**After a power failure** just after `enrol`, `agent.toml` belonged to root, so the agent could not start and `enrol` refused to run
again. The `chown` followed the last `fsync`. It now precedes the rename, and a new directory is synchronised too.
Test: `tests/faults/agent_host/power_failure_after_enrol_leaves_unreadable_config.py`.

**With broken IPv6** `enrol` never tried IPv4. It spent 4 s on each pair of uplink and record in the resolver's order, so 60 s covered 15 pairs.
Another order would not do: eight uplinks with two families are already 16. Each uplink and family now has its own dialer. They start 500 ms
apart, at a random record. Test: `tests/faults/agent_host/enrol_never_reaches_ipv4_records.py`.
