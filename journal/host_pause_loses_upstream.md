# A pause of a bundle's owner and holder loses upstream packets

**Found by.** A model that wrote none of the code, as a lead. A developer reproduced it. It is still open.

**Symptom.** All processes of one of three hosts paused for 0.55 to 0.8 s, with 128 shards. The worst flow lost 17 to 30 of its 200
packets per second, and once 152. They count as `unconfirmed`.

**Cause.** Read, not traced. The logs show the server's eviction in every pause, so the bundle gets a new owner and a new holder.
Neither has its exact position. `OwnerLink::apply_settings` then skips all packets that the site retains, because the previous holder may
have written any of them. A crash of that host has the same effect.

**Attempt.** A worker that had stalled for 250 ms held its upstream records until its gateways had reported their leases again. That
passed its unit test and did not reduce the loss on real processes, so it was dropped.

**Not tried.** The resumed owner or holder could send its position to its successor, which would have to wait for it.

**Test.** `tests/faults/host_pause_loses_upstream.py`, expected to fail. Its `--control`, which pauses only the gateway, lost 8 to 15
packets on a busy machine and so exceeded the limit of 12 too.
