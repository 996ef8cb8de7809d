# A new session, or an agent's restart, hangs the LAN's IPv4 downloads

**Found by** a model that wrote none of the code. The site was back within 0.5 s with the same address, and a download got no further byte.

**Cause.** Linux deletes the `masquerade` entries of an address that is removed, and of a device that ends. A receiver sends nothing that would restore one.

**Fix.** A session that directly follows another one keeps the addresses.

**Open** for a restart or a crash. With a persistent device from `ip tuntap add`, the download survived a crash, but not a restart, whose stop removes the address.
Keeping it needs a bound, because it may become another subscriber's, and a crashed agent's routes would stay. systemd's store of file descriptors would give that
bound, and was not built. The tester saw all three cases pass with `snat to ADDRESS`, which fails when the subscriber's address changes.

**Tests.** `new_session_ends_lan_connections.py`, and `agent_restart_ends_lan_connections.py`, which is expected to fail, in `tests/faults/agent_host`.
