# A dead member of a link aggregate had no outage if the shard moved before its detection

**Found by** the simulator: seed 810 of `core`, with seven uncounted packets.

**Cause.** The member failed 40 to 70 ms before a drain's handovers. The gateway found it later, when it had no shard for which to list an outage.

**Fix.** A gateway keeps testing flows at the full rate for 3 s after its last shard. If it finds a dead member within 3 s of a shard's last packet, it reports that to the holder like a failed link.
The reduced plan failed with 19 of 120 seeds before, and with none now (simulated).

**Cost.** The outage starts 3 s before the detection, like a holder's own.

**Not fixed.** Under a hash without ports, the test needs a held block.

**Test.** The stored plan `dead_hash_bucket_before_handover`.
