# A LAN bypassed the bundle

**Found by** a model that wrote none of the code.

**Symptom.** A LAN, also that of a suspended subscriber, reached the Internet through an uplink while the status said `bundle` or `blocked`.

| Script in `tests/faults` | Cause | Fix |
|---|---|---|
| `suspended_lan_unblocked_by_networkd` | systemd-networkd deletes foreign rules, and the agent installed its block only once. | The entries have the protocol `kernel`, which networkd leaves alone. The agent also watches rules and routes, and restores them. |
| `lan_bypasses_bundle_after_route_loss` | The block was lifted during a session, and nothing restored the bundle's routes. | Only a fallback lifts the block, so a lost route fails closed until the agent has restored it. |
| `ipv6_bypasses_bundle_with_ipv4_pool` | The block was lifted for both families. | The same. |
| `suspended_site_falls_back_with_read_only_disk` | A failed write of the state file was never repeated. | It is repeated every second and at the exit. It also left the packet loop, which a slow `fsync` had stalled. |
| `lan_bypasses_bundle_before_agent_starts` | Nothing blocked on a router whose agent did not start. | The recipe installs the block at boot, and the agent adopts it. |

The state file now names its subscriber, so that a router that is enrolled as another one inherits nothing.

**Not possible.** A disk that takes no write between the refusal and the reboot cannot remember the refusal.

**Test.** `SiteRoutingTest`, and the scripts.

**Cost.** Two more rules for each forwarded packet. A killed agent leaves the LAN blocked until it restarts.
