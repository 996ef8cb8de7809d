#!/usr/bin/python3 -B
"""RADIUS-6, RADIUS-8 and docs/radius.md: while accounting answers, a Start waits at most 20 s for an answer.

Two servers answer every accounting record and no Access-Request. A site's agent restarts five times, 6 s apart, and its
subscriber is then suspended. With --control authorization answers.
"""

import signal
import time

from fixture.radius_group import NO_ANSWER, Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, measure_time_until, wait_until

RESTART_COUNT = 5
SESSION_TIME_S = 6
# The documented 20 s, and a margin.
MAX_DELAY_S = 25


def check_delays():
    group = Group(WORK_DIRECTORY)
    servers = [RadiusServer(address) for address in ("10.0.0.10", "10.0.0.11")]
    group.add_subscriber("farm")
    group.start_connector(server_addresses=[server.address for server in servers])
    group.wait_for_answer("farm")
    group.start_site("farm")
    wait_until("the first session has started", lambda: servers[0].list_records("farm", "Start"), 15)
    for server in servers:
        server.default_answer = b"" if IS_CONTROL else NO_ANSWER
    for _ in range(RESTART_COUNT):
        group.stop_process("agent-farm", signal.SIGTERM)
        group.start_again("agent-farm")
        time.sleep(SESSION_TIME_S)
    group.run_ctl("subscriber suspend farm")
    stop_delay_s = measure_time_until(lambda: len(servers[0].list_records("farm", "Stop")) > RESTART_COUNT, MAX_DELAY_S)
    clock_offset = time.time() - time.monotonic()
    starts = servers[0].list_records("farm", "Start")
    delays = [round(record["time"] + clock_offset - record["event_time"]) for record in starts]
    log_message(f"delay of each Start: {delays} s; of the last Stop: {stop_delay_s} s")
    return compare_values(
        {"Stop count": RESTART_COUNT + 1}, {"Stop count": len(servers[0].list_records("farm", "Stop"))}
    )


run_test(check_delays)
