#!/usr/bin/python3 -B
"""AGENT-1, BRIEF-9: two channels on one interface use its key `gateway` in place of a default route.

Both channels have the interface wan0 and their own `source_address`. Only the first names the interface's `gateway`.
With --control both do.
"""

import time
from functools import partial

from fixture.runner import IS_CONTROL, compare_values, run_cases
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, poll_until, run_command, wait_until

GATEWAY_LINE = '\ngateway = "10.1.0.1"'
REFRESH_TIME_S = 2


def list_joined_channels(fixture):
    states = [channel["state"] for channel in fixture.get_status().get("channels", [])]
    return [index for index, state in enumerate(states) if state == "up"]


def start_site():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    run_command("ip route del default dev wan0; ip address add 10.1.0.3/24 dev wan0", "site")
    fixture.start_group()
    fixture.add_subscriber()
    for index in (0, 1):
        fixture.replace_text(
            fixture.site_directory / "agent.toml",
            f'interface = "wan{index}"',
            f'interface = "wan0"\nsource_address = "10.1.0.{2 + index}"'
            + (GATEWAY_LINE if index == 0 or IS_CONTROL else ""),
        )
    fixture.start_agent()
    return fixture


def check_joins():
    fixture = start_site()
    poll_until(lambda: list_joined_channels(fixture) == [0, 1], 8)
    log_message(fixture.summarize_status() + "\n" + run_command("ip rule", "site"))
    return compare_values({"channels up": [0, 1]}, {"channels up": list_joined_channels(fixture)})


def check_service_without_first_address():
    fixture = start_site()
    wait_until("both channels are up", lambda: list_joined_channels(fixture) == [0, 1])
    fixture.wait_for_service()
    run_command("sysctl -qw net.ipv4.conf.wan0.promote_secondaries=1; ip address del 10.1.0.2/24 dev wan0", "site")
    time.sleep(REFRESH_TIME_S)
    poll_until(lambda: get_lan_path() == "bundle", 6)
    log_message(fixture.summarize_status() + "\n" + run_command("ip rule; ip -4 address show wan0", "site"))
    return compare_values({"path of the LAN": "bundle"}, {"path of the LAN": get_lan_path()})


CASES = {
    "second_channel_loses_gateway_of_interface": partial(check_joins),
    "address_loss_stops_other_channel_of_interface": partial(check_service_without_first_address),
}
run_cases(CASES)
