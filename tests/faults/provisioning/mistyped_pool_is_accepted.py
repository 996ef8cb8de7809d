#!/usr/bin/python3 -B
"""A pool or routed prefix outside subscriber_prefixes is refused, and an unused pool can be removed under traffic.

The removed pool has more shards than the first one, so the gateways are left with shards that have no addresses.
"""

from fixture.routed_group import Deployment
from fixture.runner import compare_values, run_test
from fixture.system import run_command, wait_until


def check_promise() -> tuple[bool, str]:
    deployment = Deployment()
    deployment.start_group("203.0.113.0/24")
    deployment.wait_for_placement()
    deployment.add_site("site-0")
    commands = ["pool add 100.46.0.0/16", "subscriber set site-0 --routed-prefixes 198.18.5.0/29"]
    accepted = [command for command in commands if "subscriber_prefixes" not in deployment.try_ctl(command).stderr]
    if accepted:
        return False, f"expected a refusal that names subscriber_prefixes; got none for {accepted}"

    def is_announced() -> bool:
        return "100.64." in run_command("ip route show table 147", "core-1")

    deployment.query_ctl("pool add 100.64.0.0/16 --shards 8")
    wait_until("the second pool is announced", is_announced)
    deployment.query_ctl("pool remove 100.64.0.0/16")
    wait_until("the second pool is withdrawn", lambda: not is_announced())
    deployment.add_site("site-1")
    wait_until("`status` has no warning", lambda: not deployment.try_ctl("status").stderr)
    pools = [row["ipv4_prefix"] for row in deployment.query_ctl("pool list")["pools"]]
    replies = [deployment.can_ping(name) for name in ("site-0", "site-1")]
    return compare_values((["203.0.113.0/24"], [True, True]), (pools, replies))


run_test(check_promise)
