#!/usr/bin/python3 -B
"""AGENT-10, AGENT-13: the recipe's rules for wan0 and wan1 apply only during a fallback and without the agent.

The pool has no IPv6 prefix, as in the quick start, and agent.toml has the generated routes 0.0.0.0/0 and ::/0. The LAN
has a unique local prefix, and the modems have IPv6. With --control the pool has an IPv6 prefix.
"""

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, count_lan_paths
from fixture.system import log_message, run_command


def check_ipv6_path():
    fixture = Fixture()
    fixture.create_site()
    run_command("ip address add fd50::1/64 dev lan0", "site")
    run_command("ip address add fd50::2/64 dev eth0", "lan")
    fixture.start_group(has_ipv6_pool=IS_CONTROL)
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    counts = count_lan_paths(10, ip_version=6)
    log_message(fixture.summarize_status())
    return (
        counts["uplink"] == 0,
        format_result(
            "0 of 10 IPv6 probes of the LAN through an uplink",
            f"{counts}, with lan_route={fixture.get_status()['lan_route']}",
        ),
    )


run_test(check_ipv6_path)
