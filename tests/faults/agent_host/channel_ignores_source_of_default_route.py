#!/usr/bin/python3 -B
"""AGENT-1: an uplink with a working default route is bonded, also if that route names its source address.

wan1 has a static address for its modem's management page, and a leased /32 whose default route has the attribute
`src`, as systemd-networkd and dhcpcd install it. The ISP routes only the leased address. --control omits the static
address.
"""

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture
from fixture.system import log_message, poll_until, run_command, try_command

PING_COMMAND = f"ping -c 1 -W 2 -I wan1 {INTERNET_ADDRESSES[4]}"


def check_second_channel():
    fixture = Fixture()
    fixture.start_group()
    fixture.create_site()
    fixture.add_subscriber()
    run_command("ip -4 address flush dev wan1", "site")
    if not IS_CONTROL:
        run_command("ip address add 192.168.100.2/24 dev wan1", "site")
    run_command(
        """ip address add 10.1.1.2/32 dev wan1; ip route add 10.1.1.1 dev wan1 src 10.1.1.2
        ip route add default via 10.1.1.1 src 10.1.1.2 metric 101""",
        "site",
    )
    run_command(PING_COMMAND, "site")
    fixture.start_agent()
    poll_until(lambda: fixture.get_status().get("state") == "connected", 15)
    log_message(fixture.summarize_status())
    log_message(run_command("ip route get 192.0.2.1 oif wan1", "site"))
    return compare_values(
        {"state": "connected", "ping_exit_status": 0},
        {"state": fixture.get_status()["state"], "ping_exit_status": try_command(PING_COMMAND, "site").returncode},
    )


run_test(check_second_channel)
