# An error exit of the agent lifted the LAN's block

**Found by** a model that wrote none of the code. After `ip link delete stackbond0` the agent exited with status 1, and 5 of 5 LAN probes left
through an uplink.

**Cause.** The destructor of `SiteRouting` lifted the block, so every exception did, also one during the start.

**Fix.** Only the path of the stop signal lifts it.

**Cost.** After a failed start the block stays until an agent has started and stopped.

**Test.** `tests/faults/agent_host/agent_error_exit_lifts_lan_block.py`.
