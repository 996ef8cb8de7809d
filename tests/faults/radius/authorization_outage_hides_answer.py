#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, a subscriber that is added during an outage gets its rate plan.

The account has Simultaneous-Use := 1. Its site connects while a firewall drops Access-Requests and passes accounting.
The firewall is opened when the session is in radacct, or after 30 s.
With --control it drops nothing.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until


def check_rate():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    server.limit_sessions("farm")
    server.add_rate_limit("farm", "1M/5M")
    run_command("nft add table ip outage")
    run_command("nft 'add chain ip outage input { type filter hook input priority 0; }'")
    if not IS_CONTROL:
        run_command("nft add rule ip outage input udp dport 1812 drop")
    group.start_connector()
    group.add_subscriber("farm")
    group.start_site("farm")
    poll_until(lambda: server.run_query("SELECT * FROM radacct"), 30)
    run_command("nft delete table ip outage")

    def get_rate():
        return group.run_ctl("subscriber list")["subscribers"][0]["down_mbps"]

    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    poll_until(lambda: get_rate() == 5, 20, 1)
    return compare_values(5, get_rate())


run_test(check_rate)
