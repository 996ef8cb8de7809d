#!/usr/bin/python3 -B
"""RADIUS-4, RADIUS-10: the end of a CoA must not remove the rate plan and the routed prefix that the operator has set.

The Access-Accept has no attributes and never changes. A CoA lowers the rate and sets a route for one session, and the
agent restarts. --control sends no CoA.
"""

import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def get_settings(group):
    subscriber = group.get_subscriber("farm")
    return {key: subscriber[key] for key in ("down_mbps", "up_mbps", "routed_prefixes")}


def test_settings_after_coa():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.add_subscriber("farm", "--down-mbps 10 --up-mbps 2 --routed-prefixes 203.0.113.0/29")
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("farm")
    wait_until("the first session has started", lambda: server.list_records("farm", "Start"), 30)
    expected = get_settings(group)
    if not IS_CONTROL:
        group.apply_request("coa", 'User-Name = farm, Mikrotik-Rate-Limit = "1M/1M", Framed-Route = "203.0.113.8/29"')
    log_message(f"during the first session: {get_settings(group)}")
    group.stop_process("agent-farm")
    group.start_again("agent-farm")
    wait_until("the second session has started", lambda: len(server.list_records("farm", "Start")) == 2, 30)
    time.sleep(3)
    group.print_history("farm")
    return compare_values(expected, get_settings(group))


run_test(test_settings_after_coa)
