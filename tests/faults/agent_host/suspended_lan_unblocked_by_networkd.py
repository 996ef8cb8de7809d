#!/usr/bin/python3 -B
"""AGENT-6: the LAN of a suspended subscriber stays blocked when a modem's interface is recreated.

The router configures its uplinks with systemd-networkd and its default settings. The trigger deletes and recreates
wan1, as a USB modem does when it resets. --control leaves wan1 alone.
"""

import time
from pathlib import Path

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, count_lan_paths, get_lan_path
from fixture.system import log_message, run_command, wait_until


def start_networkd(fixture):
    directory = Path("/run/systemd/network")
    directory.mkdir(parents=True)
    for index in range(2):
        (directory / f"wan{index}.network").write_text(
            f"[Match]\nName=wan{index}\n[Network]\nAddress=10.1.{index}.2/24\n"
            f"[Route]\nGateway=10.1.{index}.1\nMetric={100 + index}\n"
        )
    # With a read-only /sys, systemd-networkd does not wait for udev.
    fixture.start_process(
        "networkd",
        "site",
        ["sh", "-c", "mount -o remount,bind,ro /sys; exec /lib/systemd/systemd-networkd"],
        {"SYSTEMD_LOG_TARGET": "console"},
    )


def check_block():
    fixture = Fixture()
    fixture.create_site(has_static_addresses=False)
    fixture.start_group()
    fixture.add_subscriber()
    fixture.start_agent()
    start_networkd(fixture)
    fixture.wait_for_service()
    fixture.run_ctl("subscriber suspend farm")
    wait_until(
        "the LAN is blocked after the suspension",
        lambda: fixture.get_status()["lan_route"] == "blocked" and get_lan_path() == "none",
        15,
    )
    if not IS_CONTROL:
        run_command("ip link del modem1", "isp")
        time.sleep(1)
        fixture.create_uplink(1, has_static_addresses=False)
    # In this time the agent hears the refusal again at least twice.
    time.sleep(20)
    counts = count_lan_paths(10)
    status = fixture.get_status()
    log_message(fixture.summarize_status())
    return (
        counts["uplink"] == 0,
        format_result(
            "0 of 10 LAN probes of a suspended subscriber to reach the Internet",
            f"{counts['uplink']} through an uplink, with lan_route={status['lan_route']} refusal={status['refusal']}",
        ),
    )


run_test(check_block)
