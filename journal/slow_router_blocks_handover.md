# A draining holder replaces each standby before a slow router has its route

**Found by.** A model that wrote none of the code. It is still open.

**How it showed.** With BGP updates delayed by 1.2 s, a holder got SIGTERM just after its standby had changed. It exited after
10 s without a handover, and 1.3 s of downstream packets were lost. Before standbys had a trial period, nothing was lost.

**Cause.** `standby_trial_duration` is 1 s. A new standby needs the router's delay and 300 ms of returned probes for a stable
path, so two candidates replace each other for as long as the drain lasts.

**Fix.** None was tried. The trial could last at least 1.8 s, or double with each replacement.

**Test.** `tests/faults/slow_router_blocks_handover.py`, expected to fail.
