#!/usr/bin/python3 -B
"""RADIUS-6 and RADIUS-8: once a server answers again, it gets the Stop of a session that ended during its outage.

The agent restarts 15 times while the RADIUS server is down, which gives 16 waiting sessions. The subscriber is then
suspended, and the server returns. --control has 14 restarts.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

SESSION_COUNT = 15 if IS_CONTROL else 16


def check_stops():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.connect_first_site("farm")
    wait_until("the first session has started", lambda: server.list_records("farm", "Start"), 15)
    time.sleep(1)
    server.stop_server()
    for _ in range(SESSION_COUNT - 1):
        group.stop_process("agent-farm", signal.SIGTERM)
        group.start_again("agent-farm")
        time.sleep(3.5)
    group.run_ctl("subscriber suspend farm")
    time.sleep(4)
    server.start_server()

    def count_sessions(status_type):
        return len({record["session_id"] for record in server.list_records("farm", status_type)})

    wait_until("every session has started", lambda: count_sessions("Start") == SESSION_COUNT, 40)
    poll_until(lambda: count_sessions("Stop") == SESSION_COUNT, 30)
    return compare_values({"Stop count": SESSION_COUNT}, {"Stop count": count_sessions("Stop")})


run_test(check_stops)
