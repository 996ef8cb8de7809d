# A drained gateway dropped a new subscriber's packets

A gateway without a role had no replica, so it knew only the addresses from before its drain. While the core sends it a shard's probes or packets, it now follows that shard's
notices, and a previous holder keeps its watch. A new process forwards no probe before it has read them, so what it drops meanwhile is in a listed outage.

Forwarding unknown addresses by their pool would need no watch, but would pass a flood of unassigned addresses through the kernel's filter.
