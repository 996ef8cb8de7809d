# One gateway's wrong wall clock falsified later outages

**Found by.** Three models that wrote none of the code.

**Symptom.** After a holder had run with a clock that was 10 minutes ahead, a later outage was listed 10 minutes in the future, and about 400 packets were in no counter and no outage.
With a clock that was 30 s behind, an outage of 0.2 s was listed as 30.3 s.

**Cause.** A witness kept the highest wall time that any holder had reported, and the successor read it on its own clock.

**Fix.** A heartbeat also has its send time on the wall clock, which turns the reported time into an age. The witness keeps that on its own clock, and converts it for the gateway that asks. It dates each
heartbeat by the sender's fastest recent one, so that its own pause makes no outage start late. If the two wall clocks agree within 50 ms and 4% of the age, it passes the time on unchanged, which is more exact.

**Cost.** 8 bytes in each heartbeat. A server or gateway of release 0.4.0 still uses the wall time.

**Tests.** `WrongClockTest`; `tests/faults/counters/former_clock_error_hides_outage.py`.
