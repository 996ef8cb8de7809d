#!/usr/bin/python3 -B
"""BRIEF-9, AGENT-10: a host with one of the subscriber's addresses is reachable, whichever port its segment is on.

A router with one Ethernet port reaches its modem and its hosts through one switch. The administrator has put the
subscriber's routed prefix and its IPv6 prefix on that port, wan0. With --control the hosts are on lan0. Release 0.4.0
serves both layouts.
"""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture, get_source_address
from fixture.system import log_message, poll_until, run_command, wait_until


class SmallPoolFixture(Fixture):
    """Leaves the upper half of subscriber_prefixes for routed prefixes."""

    def run_ctl(self, arguments, check=True):
        return super().run_ctl(arguments.replace("pool add 100.64.0.0/16", "pool add 100.64.0.0/17"), check)


def check_hosts():
    fixture = SmallPoolFixture()
    fixture.create_site()
    run_command("nft flush ruleset", "site")
    fixture.start_group()
    fixture.add_subscriber(extra_settings="")
    fixture.run_ctl("subscriber set farm --routed-prefixes 100.64.200.0/28")
    fixture.start_agent()
    wait_until("the site is connected", lambda: fixture.get_status().get("state") == "connected")
    prefix = next(address for address in fixture.get_status()["addresses"] if ":" in address).split("::")[0]
    port = "lan0" if IS_CONTROL else "wan0"
    run_command("ip -4 route flush default; ip -6 route flush default; ip -4 address flush dev eth0", "lan")
    if not IS_CONTROL:
        run_command("ip link set eth0 down name unused", "lan")
        run_command("ip link add host link modem0 type macvlan; ip link set host netns lan name eth0 up", "isp")
    run_command(f"ip address add 100.64.200.1/28 dev {port}; ip address add {prefix}::2/64 dev {port} nodad", "site")
    run_command(
        f"""ip address add 100.64.200.2/28 dev eth0; ip address add {prefix}::50/64 dev eth0 nodad
        ip route add default via 100.64.200.1; ip -6 route add default via {prefix}::2""",
        "lan",
    )
    time.sleep(3)
    actual = {version: poll_until(lambda: get_source_address(version), 4) for version in INTERNET_ADDRESSES}
    log_message(run_command("ip rule; ip route show table all | grep 100.64.200", "site"))
    return compare_values({4: "100.64.200.2", 6: f"{prefix}::50"}, actual)


run_test(check_hosts)
