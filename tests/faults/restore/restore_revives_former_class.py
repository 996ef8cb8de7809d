#!/usr/bin/python3 -B
"""RADIUS-7 and RADIUS-9: the session that follows a restore has the Class of the answer that precedes its Start.

After a backup, an account gets another Class, which a Disconnect applies. The ledger is then lost and restored. An
Access-Request takes 1.5 s, and the first Accounting-On is lost, so the answer arrives between the creation of the
session and its Start. With --control no datagram is lost.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def check_class():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_class("basic")
    group.connect_first_site("farm")
    wait_until("the first session has started", lambda: server.list_records("farm", "Start"), 15)
    group.run_ctl("ledger backup backup.bin")
    server.default_answer = encode_class("premium")
    group.apply_request("disconnect", "User-Name = farm")
    wait_until("the second session has started", lambda: len(server.list_records("farm", "Start")) > 1, 30)
    time.sleep(1)

    def drop_one_record(_):
        server.accept_record = None
        return False

    server.authorization_delay_s = 1.5
    if not IS_CONTROL:
        server.accept_record = drop_one_record
    group.destroy_ledger()
    group.restore_ledger("backup.bin")
    wait_until("the third session has started", lambda: len(server.list_records("farm", "Start")) > 2, 60)
    classes = [record["classes"] for record in server.list_records("farm", "Start")]
    return compare_values([["basic"], ["premium"], ["premium"]], classes)


run_test(check_class)
