#!/usr/bin/python3 -B
"""Every session gets its Stop, and one account's answer does not stop the service of the others.

`farm` is in a pool with a /56 for each site, and FreeRADIUS gives it 3,835 bytes of Class. Its session ends. `shop`
then connects and is disconnected. The control has one Class of 253 bytes.
"""

import time

from fixture.radius_group import FreeRadius, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until

CLASS_SIZES = [253] if IS_CONTROL else [253] * 15 + [1] * 40


class DualStackGroup(Group):
    PLAN = Group.PLAN.replace('"203.0.113.0/24"', '"203.0.113.0/24", "2001:db8:100::/40"')


def check_stop() -> tuple[bool, str]:
    group = DualStackGroup(WORK_DIRECTORY)
    group.run_ctl("pool add 100.65.0.0/24 --ipv6 2001:db8:100::/48 --ipv6-length 56 --shards 2 --name dual --manual")
    classes = ",\n".join(f"  Class += 0x{f'{index:02x}' * size}" for index, size in enumerate(CLASS_SIZES))
    server = FreeRadius(group, f'farm Cleartext-Password := "farm"\n{classes}\n\nshop Cleartext-Password := "shop"\n')
    group.add_subscriber("farm", "--pool dual")
    group.add_subscriber("shop")
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("farm")
    wait_until("the session of farm has started", lambda: server.list_records("farm", "Start"))
    group.apply_request("disconnect", "User-Name = farm")
    time.sleep(8)
    group.start_site("shop")
    actual = {
        "farm_has_stop": bool(poll_until(lambda: server.list_records("farm", "Stop"), 30)),
        "shop_has_start": bool(poll_until(lambda: server.list_records("shop", "Start"), 30)),
    }
    log_message((WORK_DIRECTORY / "radius-1.log").read_text()[-600:])
    return compare_values(dict.fromkeys(actual, True), actual)


run_test(check_stop)
