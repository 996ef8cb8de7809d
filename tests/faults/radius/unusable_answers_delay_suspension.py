#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-5: a rejected subscriber is "suspended within seconds", also beside unusable answers.

The answers for 1,000 subscribers name another subscriber's address, as after an import without addresses. Then RADIUS
rejects a connected site and sends a Disconnect. With --control each answer names the subscriber's own address.
"""

import time

from fixture.radius_group import REJECT, Group, RadiusServer, encode_address
from fixture.radius_sql import import_subscribers
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import measure_time_until


def check_suspension_time():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    import_subscribers(group, [f"site{index}" for index in range(1000)])
    rows = group.run_ctl("subscriber list --limit 5000")["subscribers"]
    for index, row in enumerate(rows):
        server.answers[row["name"]] = encode_address(rows[index if IS_CONTROL else index - 1]["address"])
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector()
    time.sleep(3)
    server.answers["farm"] = REJECT
    group.apply_request("disconnect", "User-Name = farm")
    delay_s = measure_time_until(lambda: group.run_ctl("radius show farm")["answer"] == "reject", 90, 0.5)
    print(f"{len(server.access_requests)} Access-Requests so far")
    return delay_s is not None and delay_s < 10, format_result("a suspension within 10 s", delay_s)


run_test(check_suspension_time)
