# A move to a server with a lower `fabric_mtu` stalled upstream traffic

**Found by** a model that wrote none of the code. The move added 925 and 1,784 ms on channels with round trips of 300 and 620 ms.

**Cause.** An owner ignores datagrams that would not fit its tunnels, so that the agent's probes find a size that does. The agent kept the size
of the previous owner until its black hole detection had seen the losses.

**Fix.** Each term starts with datagrams of at most 1,152 bytes, which every owner accepts. The search follows 2 s later, behind the backlog. The
move now adds 307 and 629 ms.

**Cost.** For those 2 s, a full upstream channel sends about a quarter more datagrams.

**Second fix,** for agents of 15c68c6, whose moves still added 684 and 1,807 ms. The owner delivers the packets of an oversized datagram, and
reports the datagram as missing. The agent lowers its size as before, and no packet waits for that. Its moves now add 309 and 627 ms.

**Tests.** `OwnerReceiptTest.OversizedDatagramsLowerTheSizeWithoutDelayingPackets`;
`tests/faults/ownership/move_to_lower_fabric_mtu_stalls_upstream.py`, also with `--release-agent`.
Its one failure in CI had [another cause](late_receipt_stalls_long_path.md).
