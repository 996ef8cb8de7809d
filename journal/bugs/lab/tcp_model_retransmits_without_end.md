# Two seeds never ended

**Found by** the seeds 731006192 and 731014425, which have an MTU mismatch of about 60 s.

**Cause.** In the TCP model, one small segment behind a lost large one revealed that loss again after each retransmission. Every connection, also each closed one,
retransmitted every 200 µs. It looked like a loop in `transmit_segments`, but virtual time did advance.

**Fix.** A segment that was acknowledged selectively reveals no further loss. Each seed takes about 1 s.

**Test.** `ModelTest.StreamBacksOffOnceEverySegmentBehindALostOneIsAcknowledged`.
