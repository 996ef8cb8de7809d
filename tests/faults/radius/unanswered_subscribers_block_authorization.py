#!/usr/bin/python3 -B
"""RADIUS-3: Access-Reject suspends within seconds, also while the server ignores requests about other subscribers.

The server gives no answer for 64 subscribers of one realm, as a proxy whose home server is down does. It answers at
once for "farm", which it begins to reject, and for "mill". --control has 63 such subscribers.
"""

import time

from fixture.radius_group import NO_ANSWER, REJECT, Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until

TIMEOUT_S = 150


def test_reject_behind_unanswered_requests():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    realm_names = [f"site{index}@wholesale" for index in range(63 if IS_CONTROL else 64)]
    for name in [*realm_names, "farm", "mill"]:
        group.add_subscriber(name)
    group.start_site("farm")
    group.start_connector(settings="authorization_interval_s = 10")
    group.wait_for_answer("farm")
    server.answers = dict.fromkeys(realm_names, NO_ANSWER) | {"farm": REJECT}
    start_time = time.monotonic()
    is_suspended = poll_until(lambda: group.get_state("farm") == "suspended", TIMEOUT_S, interval_s=1)
    log_message(
        f"after {time.monotonic() - start_time:.0f} s the server has received "
        f"{server.count_access_requests('farm', start_time)} requests about farm, and "
        f"{server.count_access_requests(realm_names[0], start_time)} about {realm_names[0]}"
    )
    return compare_values({f"suspended within {TIMEOUT_S} s": True}, {f"suspended within {TIMEOUT_S} s": is_suspended})


run_test(test_reject_behind_unanswered_requests)
