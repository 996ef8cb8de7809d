#!/usr/bin/python3 -B
"""RADIUS-3: a rejected subscriber is asked about every minute, also while two of three servers are silent.

RADIUS rejects 3,000 subscribers and then accepts them. The first two servers become silent at that time, and the third
answers at once. With --control only the first one is silent.
"""

import time

from fixture.radius_group import REJECT, Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until

SUBSCRIBER_COUNT = 3000
TIMEOUT_S = 90
SERVER_ADDRESSES = ["10.0.0.10", "10.0.0.11", "10.0.0.12"]


def count_suspended_subscribers(group):
    return sum(
        row["state"] == "suspended" for row in group.run_ctl("show bundles --limit 5000")["bundles"]
    )


def test_resumption_with_silent_servers():
    group = Group(WORK_DIRECTORY)
    servers = [RadiusServer(address) for address in SERVER_ADDRESSES]
    public_key = group.run_ctl("key generate site.key")["public_key"]
    rows = "".join(f"site{index},{public_key}\n" for index in range(SUBSCRIBER_COUNT))
    (WORK_DIRECTORY / "sites.csv").write_text(f"name,public_key\n{rows}")
    group.run_ctl("subscriber import sites.csv")
    # The acceptance of this account confirms the rejections.
    group.add_subscriber("farm")
    servers[0].answers["farm"] = b""
    servers[0].default_answer = REJECT
    group.start_connector(server_addresses=SERVER_ADDRESSES)
    wait_until("all are suspended", lambda: count_suspended_subscribers(group) == SUBSCRIBER_COUNT, 30, interval_s=1)
    servers[0].is_silent, servers[1].is_silent = True, not IS_CONTROL
    start_time = time.monotonic()
    poll_until(lambda: count_suspended_subscribers(group) == 0, TIMEOUT_S, interval_s=2)
    log_message(
        f"after {time.monotonic() - start_time:.0f} s the servers have answered "
        f"{len(servers[1].access_requests) + len(servers[2].access_requests)} requests"
    )
    return compare_values(
        {f"suspended after {TIMEOUT_S} s": 0}, {f"suspended after {TIMEOUT_S} s": count_suspended_subscribers(group)}
    )


run_test(test_resumption_with_silent_servers)
