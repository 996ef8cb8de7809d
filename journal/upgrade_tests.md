# Testing the upgrade from 0.4.0

Release 0.4.0 (82f11e3b) and its successor have the same stream version, so their hosts must work side by side. Nothing checked that.
A tester found that the first commit after it had broken the gateways' handover, the idempotency keys and a frame of the agent.
The stored records had not caught the first of these, because the commit had changed their lines too.

- `tests/compatibility/82f11e3b` has the release's files, and its own copy of the stream's records, which no later change edits.
- Outages and data caps expire, so the commands that list them run under `faketime` at the time of the fixture. Its semaphores are named by
  process id and collided between the tests' PID namespaces, so each test host has its own `/dev/shm`.
- `rolling_upgrade_loses_packets.py` is a fault script, not another `upgrade_steps`: those run on 6 cores each, and this one needs 3 for 55 s.
- Building the release takes 11 CPU-minutes, under `nice` beside the other builds.

The script first expected no listed outage at all, and failed, but so did its control: the release alone lists an outage of 0.8 s when a shard
moves twice within a second, although it loses nothing. The script now refuses outages of over 5 s; the bug's lasted since the host's boot.
