#!/usr/bin/python3 -B
"""AGENT-9, BRIEF-5: the last answer stays in use when a lookup fails, so an uplink that returns joins within 1 s.

The site has an IPv4 uplink, and the published name has an A and an AAAA record. The trigger makes the A query of one
lookup fail with SERVFAIL. The uplink then loses its carrier for 1.5 s. With --control both queries fail.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, measure_time_until, run_command

A_RECORD_TYPE, AAAA_RECORD_TYPE = 1, 28


def check_rejoin():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    run_command("ip -6 address flush dev wan0 scope global; ip -6 route flush exact ::/0 dev wan0", "site")
    fixture.start_group(published_address="bond.test:4700")
    fixture.start_dns_server(["192.0.2.1", "2001:db8:f::1"])
    fixture.add_subscriber(uplink_count=1)
    start_time = time.monotonic()
    fixture.start_agent()
    fixture.wait_for_service()
    fixture.failing_record_types.update([A_RECORD_TYPE, AAAA_RECORD_TYPE] if IS_CONTROL else [A_RECORD_TYPE])
    # The second lookup is 30 s after the agent's start.
    time.sleep(start_time + 32 - time.monotonic())
    if not IS_CONTROL:
        fixture.failing_record_types.clear()
    run_command("ip link set modem0 down; sleep 1.5; ip link set modem0 up", "isp")
    return_time_s = measure_time_until(lambda: get_lan_path() == "bundle", 60, interval_s=0.1)
    log_message("\n".join(fixture.read_log("agent").splitlines()[-6:]))
    return (
        return_time_s is not None and return_time_s < 2,
        format_result(
            "service within 2 s of the carrier's return",
            f"service after {return_time_s:.1f} s" if return_time_s is not None else "no service for 60 s",
        ),
    )


run_test(check_rejoin)
