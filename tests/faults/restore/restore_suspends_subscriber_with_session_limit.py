#!/usr/bin/python3 -B
"""RADIUS-3 and docs/radius.md: "already logged in" is ignored while the counted session may be the site's own.

After a backup, a site whose account has Simultaneous-Use := 1 connects. The group's host fails, and the ledger is
restored. The gateway starts up to 30 s after the other services, and FreeRADIUS answers throughout. With --control the
gateway starts with them.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until


def check_service():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm", "mill"], has_session_check=True)
    server.limit_sessions("farm")
    group.add_subscriber("farm")
    group.add_subscriber("mill")
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("mill")
    group.run_ctl("ledger backup backup.bin")
    group.start_site("farm")
    wait_until("the session has started", lambda: server.list_records("farm", "Start"), 15)
    time.sleep(1)
    for name in ("radius-1", "gateway", "server"):
        group.stop_process(name)
    group.destroy_ledger()
    group.restore_ledger("backup.bin --stopped 10.0.0.1")
    group.start_again("server")
    group.start_again("radius-1")

    def is_suspended():
        return group.run_ctl("radius show farm")["answer"] == "reject"

    if not IS_CONTROL:
        poll_until(is_suspended, 30)
    group.start_again("gateway")
    wait_until("the other site has service", lambda: group.has_service("mill"), 30)
    has_service = poll_until(lambda: group.has_service("farm"), 20)
    group.print_history("farm")
    return compare_values(
        {"is suspended": False, "has service": True}, {"is suspended": is_suspended(), "has service": has_service}
    )


run_test(check_service)
