#!/usr/bin/python3 -B
"""RADIUS-3: after a restore with running servers, Access-Accept resumes and Access-Reject suspends.

At the backup, RADIUS accepts "farm" and rejects "barn". Both answers then change and are applied. While the ledger is
lost, they change back. --control takes the backup after the changed answers have been applied.
"""

import time

from fixture.radius_group import REJECT, Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until

NAMES = ("farm", "barn")


def test_answers_after_restore():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    for name in NAMES:
        group.add_subscriber(name)
        group.start_site(name)
    server.answers = {"barn": REJECT}
    group.start_connector(settings="authorization_interval_s = 2")
    group.wait_for_answer("farm", "accept")
    group.wait_for_answer("barn", "reject")
    if not IS_CONTROL:
        group.run_ctl("ledger backup backup.bin")
    server.answers = {"farm": REJECT}
    group.wait_for_state("farm", "suspended")
    group.wait_for_state("barn", "active")
    if IS_CONTROL:
        group.run_ctl("ledger backup backup.bin")
    time.sleep(2)
    group.destroy_ledger()
    server.answers = {"barn": REJECT}
    restore_time = time.monotonic()
    group.restore_ledger("backup.bin")
    wait_until(
        "10 further answers for each subscriber",
        lambda: min(server.count_access_requests(name, restore_time) for name in NAMES) >= 10,
        90,
    )
    for name in NAMES:
        log_message(f"{name}: answer={group.run_ctl(f'radius show {name}')['answer']} state={group.get_state(name)}")
    log_message(f"radius errors: {group.run_ctl('radius errors')['errors']}")
    return compare_values(
        {"accepted farm has service": True, "rejected barn has service": False},
        {
            "accepted farm has service": group.has_service("farm"),
            "rejected barn has service": group.has_service("barn"),
        },
    )


run_test(test_answers_after_restore)
