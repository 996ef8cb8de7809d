# Receipts from a drained queue delay a search

**Symptom.** `SearchTest.QueuedDirectDatagramsDoNotCancelARelayRequest` has a stall of 2.9 s since fc38fbce, against its limit of 2.2 s. That commit only changed which seeds
have it: of 150 seeds of the plan, 7 exceeded the limit at f5f03d77, and 10 at ef8ee191 (simulated).

**Cause.** Receipts that have waited in a slowed channel's queue end its stall, and raise its round-trip time to 1.1 s. The queue then drains. The next probe
gets a timeout of about 1.5 s from that time, so the search starts 1.2 s after the last arrival.

**Fix.** A keepalive follows a silence, which shows that the reverse queues are empty. The agent then returns a reverse delay of over 250 ms above its minimum to that minimum, as
it already did for the forward delay. An overloaded owner raises only the forward delay.

**Left.** 8 of 150 seeds still exceed 2.2 s, seven by under 0.15 s and one with 2.53 s. They were not traced.
