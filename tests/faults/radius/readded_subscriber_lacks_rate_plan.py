#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, an account's settings apply when its former session ends.

A connected subscriber with Simultaneous-Use := 1 is removed and added again. With `replaces_site`, a new site connects
at once. FreeRADIUS answers every request. With --control the subscriber is added after the Stop.
"""

from functools import partial

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_cases
from fixture.system import poll_until, run_command, wait_until


def check_rate_plan(replaces_site, answer_timeout_s):
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    server.limit_sessions("farm")
    server.add_rate_limit("farm", "1M/5M")
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    if replaces_site:
        group.stop_process("agent-farm")
        run_command(f"ip netns delete farm; rm -r {WORK_DIRECTORY}/site-farm")
    group.run_ctl("subscriber remove farm")
    if IS_CONTROL:
        wait_until("the session has stopped", lambda: server.list_records("farm", "Stop"), 15)
    group.add_subscriber("farm")
    if replaces_site:
        group.start_site("farm")
    wait_until("the session has stopped", lambda: server.list_records("farm", "Stop"), 15)
    poll_until(lambda: group.get_subscriber("farm")["down_mbps"] == 5, answer_timeout_s, 0.5)
    return compare_values({"down_mbps": 5}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


CASES = {
    "readded_site_runs_without_rate_plan": partial(check_rate_plan, replaces_site=True, answer_timeout_s=10),
    "readded_subscriber_gets_late_answer": partial(check_rate_plan, replaces_site=False, answer_timeout_s=15),
}
run_cases(CASES)
