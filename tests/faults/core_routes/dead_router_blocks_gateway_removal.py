#!/usr/bin/python3 -B
"""GATEWAY-8: `gateway remove` names a dead router that blocks its proof, and --stopped overrides that.

The group's only gateway is killed, router-2 is powered off, and another gateway starts.
"""

import signal

from fixture.gateway_removal import SHARD_COUNT, count_shards, keep_only_first_gateway, stop_service
from fixture.recorded_group import Deployment
from fixture.runner import format_result, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = Deployment(1)
    keep_only_first_gateway(group)
    stop_service(group, "core-1", "gateway", signal.SIGKILL)
    group.power_off_hosts("router-2")
    group.start_service("core-2", "gateway")
    wait_until("core-2 has registered", lambda: "core-2-gateway" in group.try_ctl("show", "gateways").stdout, 10)
    error = group.try_ctl("gateway", "remove", "core-1-gateway").stderr
    named_routers = [name for name, address in group.routers.items() if address in error]
    blocked_count = count_shards(group, "core-2")
    exit_status = group.try_ctl("gateway", "remove", "--stopped", 1).returncode
    result = named_routers, blocked_count, exit_status, count_shards(group, "core-2")
    expected = ["router-2"], 0, 0, SHARD_COUNT
    return result == expected, format_result(f"{expected}", f"{result} and {error.strip()!r}")


run_test(check_promise)
