#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, a changed rate plan applies when the session ends.

Six of 3,006 accounts have Simultaneous-Use := 1 and a connected site. Their rates change, and their agents restart
while FreeRADIUS is unreachable for 30 s. The leader is killed after 5 s of that. With --control it keeps running.
"""

import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, import_subscribers
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, run_command, wait_until

NAMES = [f"farm{index}" for index in range(6)]
OTHER_NAMES = [f"other{index}" for index in range(3000)]


def check_rates():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES + OTHER_NAMES, has_session_check=True)
    import_subscribers(group, OTHER_NAMES)
    server.add_limited_subscribers(NAMES)
    group.start_connector()
    for name in NAMES:
        group.wait_for_answer(name, timeout_s=90)
        group.start_site(name)
    group.start_connector("radius-2", "10.0.0.22")

    def count_sessions():
        return server.run_query("SELECT count(*) FROM radacct")[0][0]

    def list_rates():
        return [row["down_mbps"] for row in group.run_ctl("subscriber list")["subscribers"] if row["name"] in NAMES]

    wait_until("every session is in radacct", lambda: count_sessions() == len(NAMES), 15)
    run_command("nft 'table ip faults { chain input { type filter hook input priority 0; udp dport 1812-1813 drop;};}'")
    server.run_query("UPDATE radreply SET value = '20M/100M'")
    for name in NAMES:
        group.stop_process(f"agent-{name}", signal.SIGTERM)
        group.start_again(f"agent-{name}")
    time.sleep(5)
    if not IS_CONTROL:
        group.stop_process("radius-1")
    time.sleep(25)
    run_command("nft delete table ip faults")
    wait_until("every new session is in radacct", lambda: count_sessions() >= 2 * len(NAMES), 60)
    poll_until(lambda: set(list_rates()) == {100}, 70, 1)
    log_message(server.run_query("SELECT reply, authdate FROM radpostauth WHERE username = 'farm0'"))
    return compare_values([100] * len(NAMES), list_rates())


run_test(check_rates)
