#!/usr/bin/python3 -B
"""AGENT-1 and BRIEF-9: each channel uses its own `gateway`, so a site survives the failure of one modem.

Two modems are on one Ethernet segment. Both channels have the interface wan0, and each has its own `source_address` and
`gateway`. The first modem fails. With --control the second one does.
"""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, poll_until, run_command, wait_until


def create_modems():
    run_command(
        """sysctl -qw net.ipv4.conf.all.arp_ignore=1
        ip link add segment type veth peer name wan0 netns site; ip link set segment up; ip -n site link set wan0 up""",
        "isp",
    )
    for index in range(2):
        run_command(
            f"""ip link add modem{index} link segment type macvlan mode bridge
            ip address add 10.1.{index}.1/24 dev modem{index}; ip link set modem{index} up
            ip -n site address add 10.1.{index}.2/24 dev wan0""",
            "isp",
        )


def check_service():
    fixture = Fixture()
    fixture.create_site(uplink_count=0)
    create_modems()
    fixture.start_group()
    fixture.add_subscriber()
    for index in (0, 1):
        fixture.replace_text(
            fixture.site_directory / "agent.toml",
            f'interface = "wan{index}"',
            f'interface = "wan0"\nsource_address = "10.1.{index}.2"\ngateway = "10.1.{index}.1"',
        )
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("channel 1 has joined", lambda: "channel 1 has joined" in fixture.read_log("agent"), 10)
    log_message("route of channel 1: " + run_command("ip -o route get 192.0.2.1 from 10.1.1.2 oif wan0", "site"))
    run_command(f"ip link set modem{int(IS_CONTROL)} down", "isp")
    time.sleep(1)
    poll_until(lambda: get_lan_path() == "bundle", 15)
    log_message(fixture.summarize_status())
    return compare_values("bundle", get_lan_path())


run_test(check_service)
