#!/usr/bin/python3 -B
"""AGENT-1: two channels on one interface join if the interface has the key `gateway` in place of a default route.

Both channels have the interface wan0 and their own `source_address`. Only the first names the interface's `gateway`.
With --control both do.
"""

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, poll_until, run_command

GATEWAY_LINE = '\ngateway = "10.1.0.1"'


def list_joined_channels(fixture):
    states = [channel["state"] for channel in fixture.get_status().get("channels", [])]
    return [index for index, state in enumerate(states) if state == "up"]


def check_channels():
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
    poll_until(lambda: list_joined_channels(fixture) == [0, 1], 8)
    log_message(fixture.summarize_status() + "\n" + run_command("ip rule", "site"))
    return compare_values({"channels up": [0, 1]}, {"channels up": list_joined_channels(fixture)})


run_test(check_channels)
