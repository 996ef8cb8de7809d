#!/usr/bin/python3 -B
"""`address history` names the holder of an IPv6 address at an earlier time.

A pool's IPv6 length cannot be changed, so the operator replaces the pool to give each site a /56: the subscribers move
to another pool, the quarantine ends, and the pool is removed and added again with --ipv6-length 56. The query for the
/64 that "mill" had must have the same answer throughout. With --control, the pool is not removed.
"""

import datetime
import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, log_message, wait_until

POOL = "100.64.0.0/22"
POOL_ARGUMENTS = f"{POOL} --ipv6 2001:db8:100::/46 --shards 4"
MILL_IPV6_ADDRESS = "2001:db8:100:203::1"


def query_holders(group, query_time: str) -> list[tuple[str, bool]]:
    result = group.try_ctl(f"address history {MILL_IPV6_ADDRESS} --at {query_time}")
    log_message(f"{result.stdout.strip()} {result.stderr.strip()}".replace("\n", " ").replace("  ", ""))
    rows = group.run_ctl(f"address history {MILL_IPV6_ADDRESS} --at {query_time}")["bindings"]
    return [(row["name"], row["certain"]) for row in rows]


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, POOL_ARGUMENTS)
    group.start_data_plane()
    group.add_subscriber("farm", "--address 100.64.0.2")
    if group.add_subscriber("mill", "--address 100.64.2.3")["ipv6_prefix"] != "2001:db8:100:203::/64":
        raise SetupError("mill does not have 2001:db8:100:203::/64")
    time.sleep(2)
    query_time = datetime.datetime.now(datetime.timezone.utc).isoformat().replace("+00:00", "Z")
    time.sleep(2)
    group.run_ctl("pool add 100.65.0.0/22 --ipv6 2001:db8:110::/46 --ipv6-length 56 --shards 4 --name interim")
    for name in "farm", "mill":
        group.run_ctl(f"subscriber set {name} --pool interim")
    expected = [("mill", True)]
    if (holders := query_holders(group, query_time)) != expected:
        raise SetupError(f"before the removal of the pool, the holders are {holders}")
    wait_until(
        "the quarantine has ended",
        lambda: not any(row["quarantined"] for row in group.read_subscribers("--all").values()),
        timeout_s=200,
        interval_s=2,
    )
    if not IS_CONTROL:
        group.run_ctl(f"pool remove {POOL}")
    actual = {"after the removal": query_holders(group, query_time)}
    if not IS_CONTROL:
        group.run_ctl(f"pool add {POOL_ARGUMENTS} --ipv6-length 56")
    actual["after the new pool"] = query_holders(group, query_time)
    return compare_values(dict.fromkeys(actual, expected), actual)


run_test(check_promise)
