#!/usr/bin/python3 -B
"""While a router sends a shard's packets to a dead host, the shard must be unserved and its outage open.

The holder's host loses power, and router-2 keeps a route to it for 6 s. Then router-1 loses its link, which `status`
must name. --control leaves the stale route out.
"""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.small_group import SHARD_COUNT, SmallDeployment
from fixture.system import run_command, wait_until

STALE_DURATION_S = 6


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement()
    shard_id = group.read_placement()["core-3"][0][0]
    group.add_site("farm", f"--address {group.select_address('core-3')}")
    route = f"100.64.{256 // SHARD_COUNT * (shard_id - 1)}.0/19 via 10.0.0.3"
    if not IS_CONTROL:
        run_command(f"ip route add {route}", "router-2")
    group.power_off_host("core-3")
    time.sleep(STALE_DURATION_S)
    unserved_messages = group.list_problems("shard_unserved")
    open_outages = [row for row in group.query_ctl("show bundle farm")["gateway_outages"] if row["end"] is None]
    if not IS_CONTROL:
        run_command(f"ip route delete {route}", "router-2")
    wait_until("every shard is served", lambda: not group.list_problems("shard_unserved"))
    time.sleep(2)
    bundle = group.query_ctl("show bundle farm")
    durations_ms = [row["duration_ms"] for row in bundle["gateway_outages"]]
    run_command("ip link set router-1 nomaster", "switch")
    time.sleep(2)
    problems = group.list_problems("core_path")
    print(f"{bundle['gateway_outages']=} {problems=}")
    min_duration_ms = 0 if IS_CONTROL else 1000 * STALE_DURATION_S
    return compare_values(
        ([] if IS_CONTROL else [f"no gateway serves shard {shard_id}"], int(not IS_CONTROL), True, True),
        (
            unserved_messages,
            len(open_outages),
            None not in durations_ms and bundle.get("unobserved_ms", 0) >= max(durations_ms) >= min_duration_ms,
            any("is off or returns no IPv4 probes" in message for message in problems),
        ),
    )


run_test(check_promise)
