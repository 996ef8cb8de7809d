#!/usr/bin/python3 -B
"""An Access-Accept resumes a subscriber that RADIUS has suspended, and not one that an operator has.

The operator suspends `farm`, and RADIUS is then set up. A client also adds `shop` with "suspended": true. Both have a
valid account. In the control, both are suspended after their first answer, and their answer then changes.
"""

import time

from fixture.api_host import start_api
from fixture.radius_group import FreeRadius, Group
from fixture.radius_sql import restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until

NAMES = ["farm", "shop"]


def format_users(rate: str) -> str:
    return "".join(f'{name} Cleartext-Password := "{name}"\n  Mikrotik-Rate-Limit = "{rate}"\n' for name in NAMES)


def check_suspensions() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    billing = start_api(group)
    server = FreeRadius(group, format_users("5M/20M"))
    group.add_subscriber("farm")
    group.start_site("farm")
    if not IS_CONTROL:
        group.run_ctl("subscriber suspend farm")
    group.start_connector(settings="authorization_interval_s = 2")
    group.wait_for_answer("farm")
    billing.fetch_json("PUT", "/v1/subscribers/shop", {"suspended": not IS_CONTROL})
    group.wait_for_answer("shop")
    if IS_CONTROL:
        for name in NAMES:
            group.run_ctl(f"subscriber suspend {name}")
        (server.directory / "mods-config/files/authorize").write_text(format_users("5M/30M"))
        restart_server(server)
    time.sleep(5)
    actual = {f"{name}_is_suspended": group.get_subscriber(name)["suspended"] for name in NAMES}
    expected = dict.fromkeys(actual, True) | {"farm_has_service": False}
    actual["farm_has_service"] = poll_until(lambda: group.has_service("farm"), 12)
    for name in NAMES:
        group.print_history(name)
    return compare_values(expected, actual)


run_test(check_suspensions)
