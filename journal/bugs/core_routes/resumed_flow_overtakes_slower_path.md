# A flow that resumed at its source overtook a packet of a slower path

**Found by** the simulator: seeds 10782 and 22685 of `handovers`, with one reordered packet each.

**Cause.** The flow had paused at gateway B. It sent one packet through A, whose path took 17 to 23 ms, and went on at B just after the route had changed.
Those packets passed at once, because B was still the flow's source. A's packet then followed them as if they were a tail. The rule against that compared the
start of B's run with the arrival at A, although A's probes had measured how much earlier the packet may have left the router.

**Fix.** A run is a tail only if it started before that earlier time. Otherwise the order is unknown, and the packet is dropped and counted.

**Cost.** A counted drop for a flow that resumes within the probes' round trip before a late router moves it. None per packet.

**Tests.** `FlowSequencerTest.FlowThatResumesAtItsSourceIsNoTailOfAPacketFromASlowerPath`, and the stored plan `flow_resumes_as_it_leaves_slower_path`.

**Not fixed.** Seed 11084 has routes of 6 and 47 ms. One flow's packets reach A, B, A and B, 28 ms apart each, which is the boundary of
[arrival_times.md](../../arrival_times.md): with a path that is 28 ms slower and that no probe has met, the right order is A, A, B, B. Denser flows show the short
route, but may be judged later, and a flow with fragments can forge that evidence. I did not build that.
