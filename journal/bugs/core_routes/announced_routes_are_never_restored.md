# Announced routes were not restored after an outside change

**Found by.** A model that wrote none of the code.

**Symptom.** After `announce_device` is set down and up, or table 147 is flushed, a server did not announce the published address
again, and `status` reported it as ready. A gateway handed its shards over and stayed `not_ready`.

**Cause.** `RouteAnnouncer::update()` compared only with its own list of prefixes, which only the watchdog's report cleared.

**Fix.** The announcer reads the kernel's link and route notifications every 100 ms, and after each change of its own. If its device went
down, it lost a route that it did not remove, or notifications overflowed, it sets the device up and adds every route again.

**Two defects of that fix.** A gateway's routed prefixes overflowed every announcer's socket on its host, so each restored its routes ten
times a second. A socket filter now passes only its own notifications. And a tester, another such model, saw the processes exit when IPv6
was disabled. They now warn, and try again every 5 s.

**Option that lost.** Adding a route periodically would make the thread that feeds the watchdog wait for the kernel's routing lock.

**Cost.** Two more system calls per changed route. An operator can no longer withdraw the routes by setting the device down.

**Tests.** `RouteAnnouncerTest.RestoresTheRoutesAfterAnOutsideChange`, `RouteAnnouncerTest.IgnoresTheRoutesOfOtherDevices`,
`RouteAnnouncerTest.KeepsItsIpv4RouteWhileIpv6IsDisabled`; `tests/faults/core_routes/announced_routes_are_never_restored.py`.
