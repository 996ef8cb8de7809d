#!/usr/bin/python3 -B
"""BRIEF-5, TIME-1, SUB-2: sites keep their service when a pool is added.

The group publishes 2001:db8::1, as in docs/deployment.md, and a site dials that address. The operator adds a pool with
the IPv6 prefix of the example in docs/subscribers.md, 2001:db8::/48. The promise holds if stackbondctl refuses that, as
it does for an IPv4 pool with a group's address, or if the site keeps its service. --control uses 2001:db8:101::/48.
"""

import time

from fixture.routed_group import CORE_NAMES, PLAN, Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test
from fixture.system import log_message, try_command

OBSERVATION_S = 15


def test_pool():
    deployment = Deployment(PLAN.replace('"2001:db8:100::/40"', '"2001:db8::/39"'))
    deployment.start_group()
    deployment.wait_for_placement()
    traffic = Traffic(streams := open_stream_pair("farm", deployment.add_site("farm", server="[2001:db8::1]:4700")[0]))
    time.sleep(2)
    command = f"pool add 203.0.113.0/24 --ipv6 {'2001:db8:101::/48' if IS_CONTROL else '2001:db8::/48'}"
    log_message(f"stackbondctl {command}: exit status {deployment.try_ctl(command).returncode}")
    time.sleep(OBSERVATION_S)
    traffic.stop_traffic(2)
    for stream in streams:
        log_message(stream.format_summary())
    for host in CORE_NAMES:
        deployment.stop_service(host, "gateway")
        deployment.start_service(host, "gateway")
        deployment.wait_for_placement(stable_s=1)
    has_service = any(deployment.can_ping("farm") for _ in range(10))
    log_message(try_command(f"{PROGRAM_DIRECTORY}/stackbond-agent status", "farm").stdout)
    log_message("status: " + deployment.try_ctl("status").stderr)
    stall_s = max(stream.get_longest_stall() for stream in streams)
    return stall_s < 3 and has_service, (
        f"expected: `{command}` is refused or stalls no site; got: a stall of {stall_s:.1f} s in {OBSERVATION_S} s, "
        "and "
        f"{'service' if has_service else 'no service'} after a restart of every gateway"
    )


run_test(test_pool)
