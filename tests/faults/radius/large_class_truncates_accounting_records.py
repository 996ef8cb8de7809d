#!/usr/bin/python3 -B
"""RADIUS-6 and RADIUS-7: a session has a Start, and a Stop with its figures, whatever the size of its Class.

The Class attributes fill the Access-Accept to its maximum of 4,096 bytes. With --control there is one.
"""

from fixture.radius_group import Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

CLASSES = ["a" * 253] if IS_CONTROL else ["a" * 253] * 15 + ["b" * 231]


def check_records():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = b"".join(map(encode_class, CLASSES))
    group.connect_first_site("farm")
    wait_until("the site has service", lambda: group.has_service("farm"))
    poll_until(lambda: server.list_records("farm", "Start"), 15)
    group.run_ctl("subscriber suspend farm")
    poll_until(lambda: server.list_records("farm", "Stop"), 15)
    records = server.list_records("farm", "Start")[:1] + server.list_records("farm", "Stop")[:1]
    return compare_values(
        {"types": ["Start", "Stop"], "has figures": True, "has the first 15 values of Class": True},
        {
            "types": [record["type"] for record in records],
            "has figures": any(record["down_bytes"] > 0 for record in records),
            "has the first 15 values of Class": all(record["classes"] == CLASSES[:15] for record in records),
        },
    )


run_test(check_records)
