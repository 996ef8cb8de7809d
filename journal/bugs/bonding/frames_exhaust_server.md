# One site's frames took a server's CPU time and memory

**Found by** a model that wrote none of the code. Under 3 Mbit/s of bindings for 65,535 payloads, or 6.4 Mbit/s of fragments at the far end of
the window, got the servers evicted in turn. A site that never confirmed its downstream kept 64 MiB for ever.

**Cause.** The reassembler visited every slot of a range, also the empty ones, to bind, append, discard or skip. `SentLog::apply_receipt` had
the same flaw: a site could keep seconds of datagrams unresolved, and each receipt visited all of them. A numbered packet had no expiry.

**Fix.** `PacketWindow` is a ring with a two-level bitmap of its occupied slots, so each operation visits only stored packets, and removes
them. A missing datagram beyond the receiver's replay window of 1,024 counts as lost, since it can no longer be accepted, and a receipt skips
each missing range in one step. A bundle above its guaranteed memory gets a new term when a packet has been unconfirmed for 60 s. A shorter
timeout would lose the packets in flight of an honest site in an outage. An ordered map was simpler, but allocates for most packets.

**Cost.** Two bit operations per stored packet. The rings of one bundle can still take 1 MiB for a few datagrams.

**Tests.** `PacketWindowTest`, two cases of `LinkInputTest`, and in `tests/faults`: `binding_frames_stall_other_sites`,
`distant_fragments_stall_other_sites` and `unconfirmed_downstream_pins_memory`.
