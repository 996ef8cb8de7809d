#!/usr/bin/python3 -B
"""MAINT-9, MON-1: after the five steps of a group key change, `stackbondctl web` must still show a healthy group.

With --control, the key does not change.
"""

import json
import time
import urllib.request

from fixture.ledger_group import Group, Service
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError, poll_until


def list_web_problems() -> list[str]:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        "http://127.0.0.1:4706/v1/status"
    ) as response:
        return sorted(f"{row['code']}:{row['subject']}" for row in json.load(response)["problems"])


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger", "server"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.add_subscriber("farm")
    group.start_data_plane()
    group.start_site("farm")
    group.wait_for_traffic("farm")
    Service(
        [group.program_directory / "stackbondctl", "--config", WORK_DIRECTORY / "etc-1/ctl.toml", "web"],
        WORK_DIRECTORY / "web.log",
    )
    time.sleep(3)
    if not poll_until(lambda: not list_web_problems(), 10):
        raise SetupError(f"the page shows problems before the change: {list_web_problems()}")
    if not IS_CONTROL:
        group.change_group_key()
    time.sleep(2)
    poll_until(lambda: not list_web_problems(), 30, interval_s=2)
    expected = sorted(f"{row['code']}:{row['subject']}" for row in group.run_ctl("status")["problems"])
    print("the site has traffic:", group.can_ping("farm"))
    got = list_web_problems()
    return got == expected, f"expected the page to list the problems of `status`, {expected}, got {got}"


run_test(check_promise)
