# A gateway that hangs in its handover stalls the shard for over 1 s

This bug is open.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A draining gateway got SIGSTOP just after its successor began to serve. Downstream flows stalled for 1.1 s.
They stalled for 0.6 s before the fix of `late_router_drops_packets_in_drain`.

**Cause:** Read, not traced. The previous holder has the lower MED, so the routers use it until its watchdog withdraws the routes
after 500 ms. Only then does `HolderLink` enter `route_changed`, where `get_silence_deadline` starts another 600 ms.

**Possible fix:** Count that timeout from the previous holder's last message, with more frequent keepalives while it forwards.

**Test:** `paused_previous_holder_stalls_downstream`, which is expected to fail in most runs.
