#!/usr/bin/python3 -B
"""RADIUS-1 and docs/radius.md: "already logged in" is ignored while the counted session may be the site's own.

While the accounting port is unreachable, a connected subscriber with Simultaneous-Use := 1 is removed and added again,
as for a move into another gateway's pool. With --control accounting works.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until


def check_answer():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    server.limit_sessions("farm")
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    if not IS_CONTROL:
        run_command(
            "nft -f -",
            input="table inet faults {\n chain drop_accounting {\n type filter hook input priority 0\n"
            " udp dport 1813 drop\n }\n}\n",
        )
    group.run_ctl("subscriber remove farm")
    group.add_subscriber("farm")
    is_suspended = poll_until(lambda: group.run_ctl("radius show farm")["answer"] == "reject", 20, 1)
    group.print_history("farm")
    return compare_values({"is suspended": False}, {"is suspended": is_suspended})


run_test(check_answer)
