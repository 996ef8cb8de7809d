# Announced routes are not restored after an outside change

**Found by.** A model that wrote none of the code.

**Symptom.** After `announce_device` is set down and up, or table 147 is flushed, a server does not announce the published address
again, and `status` reports it as ready. A gateway hands its shards over and stays `not_ready`.

**Cause.** `RouteAnnouncer::update()` compares only with its own list of prefixes, which only the watchdog's report clears.

**Not fixed.** No fix has been tried yet. It must watch link and route events, and tell them from those of its own changes and of its
watchdog. Adding a route periodically would make the thread that feeds the watchdog wait for the kernel's routing lock.

**Test.** `tests/faults/announced_routes_are_never_restored.py`, expected to fail.
