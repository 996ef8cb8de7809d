# A takeover on a busy host counts filtered packets as delivered

This bug is open.

**Found by** CI at 2202462. In the third round of `restart_acknowledges_lost_packets`, two packets counted as delivered and did not arrive.
The routers' reverse path check dropped four packets in that round. Runs with few other tests on the machine have not shown it.

**Cause.** Inferred from the code. A source probe passes a loose check on any route, also that of the crashed holder. If that route's
withdrawal is late and the successor's announcement is later still, the router has no route for a moment after the probe has returned.

**No fix was tried.** A probe's source does not show which gateway's route the router has. The generated router files turn the check off.

**Test.** `tests/faults/restart_acknowledges_lost_packets.py` accepts both results, and is in `long_scripts.txt`. With `--single` or
`--control` it must pass.
