#!/usr/bin/python3 -B
"""AGENT-1 and AGENT-10: after a change of `lan_interface`, only that interface has the prefix, and its LAN has IPv6.

The agent runs with `lan_interface = "lan1"`, and restarts with "lan0". With --control it has "lan0" both times.
"""

import json

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import poll_until, run_command


def check_prefix():
    fixture = Fixture()
    fixture.create_site()
    run_command("ip link add lan1 up type veth peer name lan1-peer; ip link set lan1-peer up", "site")
    fixture.start_group()
    first_setting = f'lan_interface = "{"lan0" if IS_CONTROL else "lan1"}"'
    fixture.add_subscriber(extra_settings=first_setting)
    fixture.start_agent()
    fixture.wait_for_service()
    fixture.stop_process("agent")
    fixture.replace_text(fixture.site_directory / "agent.toml", first_setting, 'lan_interface = "lan0"')
    fixture.start_agent()
    fixture.wait_for_service()
    fixture.assign_lan_ipv6_address()
    prefix = json.loads(fixture.run_ctl("--json show bundle farm"))["ipv6_prefix"]
    interfaces = [route["dev"] for route in json.loads(run_command(f"ip -j -6 route show {prefix}", "site"))]
    has_ipv6 = poll_until(lambda: get_lan_path(6) == "bundle", 5)
    return compare_values({"interfaces": ["lan0"], "has IPv6": True}, {"interfaces": interfaces, "has IPv6": has_ipv6})


run_test(check_prefix)
