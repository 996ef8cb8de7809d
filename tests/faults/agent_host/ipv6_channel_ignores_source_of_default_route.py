#!/usr/bin/python3 -B
"""AGENT-1: an uplink with a working IPv6 default route is bonded, also if that route names its source address.

wan1 has two global addresses. The ISP routes only the one that its default route names with the attribute `src`.
--control omits the other address.
"""

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture
from fixture.system import log_message, poll_until, run_command, try_command, wait_until


def can_ping():
    return try_command(f"ping -c 1 -W 2 -I wan1 {INTERNET_ADDRESSES[6]}", "site").returncode == 0


def check_second_channel():
    fixture = Fixture()
    fixture.start_group(published_address="[2001:db8:f::1]:4700")
    fixture.create_site()
    fixture.add_subscriber()
    if not IS_CONTROL:
        run_command("ip address add 2001:db8:b1::2/64 dev wan1", "site")
    run_command("ip route replace default via 2001:db8:a1::1 src 2001:db8:a1::2 metric 101", "site")
    wait_until("wan1 works without the agent", can_ping, 10)
    fixture.start_agent()
    poll_until(lambda: fixture.get_status().get("state") == "connected", 15)
    log_message(fixture.summarize_status())
    return compare_values(
        {"state": "connected", "can_ping": True}, {"state": fixture.get_status()["state"], "can_ping": can_ping()}
    )


run_test(check_second_channel)
