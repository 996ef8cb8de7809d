#!/usr/bin/python3 -B
"""An acknowledged CoA's restriction lasts while the account has the block.

The site connects, and the server takes 1.5 s for that Access-Request. Meanwhile the billing system blocks the account
and sends the CoA. The answer from before the block then arrives. In the control, the server answers at once.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_attribute, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until

FILTER_ID = 11
DELAY_S = 75


def check_restriction() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.answers["farm"] = encode_rate_limit("5M/20M")
    group.add_subscriber("farm")
    group.start_connector(settings='restrict_on = ["Filter-Id=unpaid"]')
    group.wait_for_answer("farm")
    time.sleep(3)
    server.authorization_delay_s = 0 if IS_CONTROL else 1.5
    start_time = time.monotonic()
    group.start_site("farm")
    wait_until("the Access-Request has arrived", lambda: server.count_access_requests("farm", start_time), 5, 0.01)
    time.sleep(0.3 if IS_CONTROL else 0)
    server.answers["farm"] += encode_attribute(FILTER_ID, b"unpaid")
    block_time = time.monotonic()
    group.apply_request("coa", "User-Name = farm, Filter-Id = unpaid")
    log_message(f"restricted after the ACK: {group.get_subscriber('farm')['restricted']}")
    time.sleep(5 if IS_CONTROL else DELAY_S)
    group.print_history("farm")
    log_message(f"Access-Requests since the block: {server.count_access_requests('farm', block_time)}")
    actual = {"restricted": group.get_subscriber("farm")["restricted"], "reaches_internet": group.has_service("farm")}
    return compare_values({"restricted": True, "reaches_internet": False}, actual)


run_test(check_restriction)
