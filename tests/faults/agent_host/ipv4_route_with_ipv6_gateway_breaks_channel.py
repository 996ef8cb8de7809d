#!/usr/bin/python3 -B
"""AGENT-8, AGENT-1: a channel works on an uplink that has a default route.

The trigger gives the uplink's IPv4 default route an IPv6 gateway (RFC 8950). --control keeps the IPv4 gateway.
"""

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import measure_time_until, run_command, wait_until


def check_channel():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    if not IS_CONTROL:
        run_command("ip -4 route replace default via inet6 2001:db8:a0::1 dev wan0 metric 100", "site")
    fixture.start_group()
    fixture.add_subscriber(uplink_count=1)
    wait_until("the uplink works without the agent", lambda: get_lan_path(namespace="site") == "uplink", 5)
    fixture.start_agent()
    join_time_s = measure_time_until(lambda: get_lan_path() == "bundle", 15, interval_s=0.1)
    route = run_command("ip -4 route show table 4700 default", "site").strip()
    return (
        join_time_s is not None,
        format_result(
            "service within 15 s",
            ("service" if join_time_s is not None else "no service") + f", with {route!r} in table 4700",
        ),
    )


run_test(check_channel)
