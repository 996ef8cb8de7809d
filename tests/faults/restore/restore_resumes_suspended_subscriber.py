#!/usr/bin/python3 -B
"""RADIUS-4: after a restore with running servers, the operator's suspension must last until the answer changes.

After the backup, a subscriber is added, accepted by RADIUS, and suspended by the operator. The answer never changes.
--control takes the backup after the first answer.
"""

import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def test_suspension_after_restore():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.start_connector()
    group.add_subscriber("barn")
    group.wait_for_answer("barn")
    if not IS_CONTROL:
        group.run_ctl("ledger backup backup.bin")
    group.add_subscriber("farm")
    group.wait_for_answer("farm")
    group.start_site("farm")
    if IS_CONTROL:
        group.run_ctl("ledger backup backup.bin")
    group.run_ctl("subscriber suspend farm")
    time.sleep(3)
    wait_until("farm is suspended", lambda: group.get_state("farm") == "suspended" and not group.has_service("farm"), 1)
    group.destroy_ledger()
    restore_time = time.monotonic()
    group.restore_ledger("backup.bin")
    wait_until("RADIUS is asked again", lambda: server.count_access_requests("farm", restore_time), 60)
    time.sleep(15)
    group.print_history("farm")
    log_message(f"radius show farm: {group.run_ctl('radius show farm')}")
    return compare_values(
        {"state": "suspended", "has_service": False},
        {"state": group.get_state("farm"), "has_service": group.has_service("farm")},
    )


run_test(test_suspension_after_restore)
