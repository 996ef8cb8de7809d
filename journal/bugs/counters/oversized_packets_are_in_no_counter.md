# The agent dropped oversized packets without counting them

**Found by.** A model that wrote none of the code.

**Symptom.** After an administrator had raised the MTU of the agent's device, 200 packets of 2,000 bytes were in no counter.

**Cause.** The daemon discarded them before the link, which counts them as queue drops.

**Fix.** It passes them on. They are still not delivered, because the MTU is 1,500.

**Tests.** `tests/faults/counters/oversized_packets_are_in_no_counter.py`.
