#!/usr/bin/python3 -B
"""MAINT-3: `drain NAME` must return when the traffic has moved.

server-3 restarts with id = 13 and the same name, so the ledger has a stopped and a running server of that name.
--control restarts it with the same id.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import SetupError


def get_running_row(group, server):
    return next(row for row in group.run_ctl("show servers")["servers"] if row["id"] == server.settings["id"])


def check_promise():
    group = Group()
    server = group.add_servers(3)[2]
    server.stop_process(signal.SIGTERM)
    server.write_config(id=3 if IS_CONTROL else 13)
    server.start_process()
    time.sleep(4)
    group.connect_sites(6)
    group.run_ctl("rebalance")
    if not get_running_row(group, server)["bundles"]:
        raise SetupError("expected bundles at server-3, got none")
    result = group.try_ctl(f"drain {server.name}")
    print(f"drain server-3: exit status {result.returncode}, output {result.stdout!r}, errors {result.stderr!r}")
    time.sleep(2)
    print(group.try_ctl("show servers").stdout)
    row = get_running_row(group, server)
    has_route = 147 in server.list_route_tables()
    return result.returncode != 0 or (row["bundles"] == 0 and not has_route), (
        f"expected a failure, or 0 bundles and no route; got exit status {result.returncode}, state {row['state']}, "
        f"{row['bundles']} bundles, route announced: {has_route}"
    )


run_test(check_promise)
