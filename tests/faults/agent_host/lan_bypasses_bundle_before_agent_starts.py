#!/usr/bin/python3 -B
"""AGENT-5, AGENT-6: with the LAN recipe, a router whose agent does not start forwards nothing through an uplink.

The router boots with the commands of the recipe's block-lan.service. The agent starts late, and must lift that block
for a fallback. --control starts the agent at once.
"""

import re
import signal
from pathlib import Path

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import measure_time_until, run_command, wait_until


def list_lan_paths():
    return [get_lan_path(ip_version) for ip_version in (4, 6)]


def check_block():
    fixture = Fixture()
    fixture.create_site()
    run_command("ip address add fd50::1/64 dev lan0", "site")
    run_command("ip address add fd50::2/64 dev eth0", "lan")
    wait_until("the uplinks work", lambda: list_lan_paths() == ["uplink"] * 2, 10)
    for command in re.findall(r"^ExecStart=-(.*)", Path("docs/site-router.md").read_text(), re.MULTILINE):
        run_command(command, "site")
    fixture.start_group()
    fixture.add_subscriber()
    fixture.run_ctl("outage-policy set --fallback-after 5")
    boot_paths = [] if IS_CONTROL else list_lan_paths()
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("the site has the outage policy", lambda: fixture.get_status()["fallback_after_s"] == 5, 10)
    fixture.stop_process("server1", signal.SIGKILL)
    has_fallback = measure_time_until(lambda: list_lan_paths() == ["uplink"] * 2, 15) is not None
    return (
        "uplink" not in boot_paths and has_fallback,
        format_result("no path before the agent, and then a fallback", f"{boot_paths}, and a fallback: {has_fallback}"),
    )


run_test(check_block)
