#!/usr/bin/python3 -B
"""RADIUS-7: the accounting records of a session have the Class of the Access-Accept.

A site is connected when the service first starts. Debian's FreeRADIUS accepts it at once with a Class, and rejects
another subscriber after its default reject_delay of 1 s. With --control it accepts both.
"""

import time

from fixture.radius_group import FreeRadius, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

FARM_ACCOUNT = 'farm Cleartext-Password := "farm"\n  Class = 0x1234\n'
BARN_ACCOUNT = 'barn Cleartext-Password := "barn"\n'


def test_class_beside_rejected_subscriber():
    group = Group(WORK_DIRECTORY)
    server = FreeRadius(group, FARM_ACCOUNT + (BARN_ACCOUNT if IS_CONTROL else ""))
    group.add_subscriber("farm")
    group.add_subscriber("barn")
    group.start_site("farm")
    group.start_connector(settings="interim_interval_s = 2")
    group.wait_for_answer("farm")
    wait_until("the site has service", lambda: group.has_service("farm"), 30)
    time.sleep(10)
    group.run_ctl("subscriber suspend farm")
    stop, *_ = wait_until("the session has stopped", lambda: server.list_records("farm", "Stop"), 30)
    records = [
        record
        for status_type in ("Start", "Interim-Update", "Stop")
        for record in server.list_records("farm", status_type)
        if record["Acct-Session-Id"] == stop["Acct-Session-Id"]
    ]
    return compare_values(
        {"records with Class": len(records)},
        {"records with Class": sum(record.get("Class") == "0x1234" for record in records)},
    )


run_test(test_class_beside_rejected_subscriber)
