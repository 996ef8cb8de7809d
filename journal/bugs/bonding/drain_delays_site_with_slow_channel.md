# A drain delayed a site with a slow channel by over a second

**Found by** a model that wrote none of the code. A site that sent 3 Mbit/s on DSL with 1 Mbit/s and a geostationary channel had 0.9 to 1.3 s of added delay.

**Cause.** A new term forgets the payloads, but the queued packets stayed marked as preloaded, so the DSL line had to carry them all. The lead of the
fast channel also ignored the numbered packets that it must resend first.

**Fix.** A new term clears the marks, and pending packets count as part of the lead. The added delay fell from 1.26 to 0.36 s.

**Still open.** The limit is 0.25 s. The payloads that the old owner holds, and those in flight, must cross the slow channel again, which takes 0.31 s
and a receipt. Meeting the limit needs a handover of the reassembler's payloads.

**Cost.** None is known.

**Tests.** `LinkTest.PreloadsTheUpstreamQueueAgainInANewTerm`. `tests/faults/ownership/drain_delays_site_with_slow_channel.py` is marked as intermittent: one run had 0.20 s.
