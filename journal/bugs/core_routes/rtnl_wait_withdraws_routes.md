# A wait for the RTNL lock withdrew a working gateway's routes

**Found by** a CI run, in which `new_prefix_drops_packets` and `drain_reorders_packets` lost packets at the same moment. The kernel's
RTNL lock had just been unavailable for over 1 s.

**Cause.** A route change waits for that lock on the thread that sends the watchdog's heartbeats. After 500 ms the watchdog set the device
down. That needs the lock too, so all routes vanished just as the daemon continued. The forwarding threads had worked throughout.

**Fix.** Before it withdraws the routes, the watchdog takes the lock once with a call that changes nothing. If that had to wait, the
daemon gets another 100 ms for its heartbeat.

**Cost.** While the lock is contended, the routes of a daemon that really hangs stay for one more wait and 100 ms.

**Test.** `tests/faults/core_routes/rtnl_wait_withdraws_routes.py` lost 57 packets before the fix, and none after it. It stalls the route changes of
every namespace, so it runs alone.
