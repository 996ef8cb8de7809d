#!/usr/bin/python3 -B
"""AGENT-1: after a router is enrolled as another subscriber, its LAN has only that subscriber's IPv6 prefix.

The steps are those of docs/enrolment.md: `enrol`, start the agent, and then add lan_interface and restart it, as in
"Connecting the LAN". With --control lan_interface is added before the first start.
"""

import json

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import run_command, wait_until


def check_prefixes():
    fixture = Fixture()
    fixture.connect_site()
    fixture.stop_process("agent")
    config_path = fixture.site_directory / "agent.toml"
    config_path.unlink()
    token = fixture.run_ctl("subscriber token --add dairy").splitlines()[-1].split(",")[1]
    options = f"--interface wan0,wan1 --directory {fixture.site_directory}"
    run_command(f"{PROGRAM_DIRECTORY}/stackbond-agent enrol {token} {options}", "site")
    if not IS_CONTROL:
        fixture.start_agent()
        wait_until("the LAN uses the bundle", lambda: get_lan_path() == "bundle")
        fixture.stop_process("agent")
    run_command(["sed", "-i", '/^version/a lan_interface = "lan0"', config_path])
    fixture.start_agent()
    fixture.wait_for_service()
    prefix = json.loads(fixture.run_ctl("--json show bundle dairy"))["ipv6_prefix"]
    (link,) = json.loads(run_command("ip -j -6 address show dev lan0", "site"))
    addresses = [entry["local"] for entry in link["addr_info"] if entry["scope"] == "global"]
    return compare_values([prefix.replace("/64", "2")], addresses)


run_test(check_prefixes)
