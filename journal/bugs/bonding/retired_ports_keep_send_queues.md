# An outage added 71 MiB to an agent

**Found by** a model that wrote none of the code, on a site with eight uplinks. Without any packets it was still 49 MiB.

**Cause.** A search keeps up to 31 earlier ports per channel for late answers, and each kept its send queue of about 200 KB.

**Fix.** A retired port frees that queue. `UdpSender` allocates it at the first datagram.

**Cost.** One comparison per datagram.

**Test.** `tests/faults/agent_host/outage_exceeds_memory_limit.py`.
