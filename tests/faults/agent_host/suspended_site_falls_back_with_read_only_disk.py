#!/usr/bin/python3 -B
"""AGENT-6: a subscriber that has heard its suspension never falls back, even after a reboot.

The trigger makes the state directory read-only before the suspension, as errors=remount-ro does, and writable again
10 s after it. The router then reboots while the group is unreachable. --control keeps the directory writable.
"""

import signal
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, count_lan_paths
from fixture.system import log_message, run_command, wait_until


def check_block():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    fixture.add_subscriber()
    fixture.run_ctl("outage-policy set --fallback-after 5")
    state_directory = fixture.directory / "state"
    run_command(f"mkdir {state_directory}; mount -t tmpfs tmpfs {state_directory}")
    environment = {"STATE_DIRECTORY": str(state_directory)}
    fixture.start_agent(environment=environment)
    fixture.wait_for_service()
    wait_until("the site has the outage policy", lambda: fixture.get_status()["fallback_after_s"] == 5, 10)
    if not IS_CONTROL:
        run_command(f"mount -o remount,ro {state_directory}")
    fixture.run_ctl("subscriber suspend farm")
    wait_until("the site is refused", lambda: fixture.get_status()["refusal"] == "suspended_subscriber", 15)
    time.sleep(10)
    run_command(f"mount -o remount,rw {state_directory}")
    # In this time the agent hears the refusal again, with a writable directory.
    time.sleep(16)
    fixture.stop_process("agent")
    log_message("the state file after a clean stop:\n" + (state_directory / "stackbond0.state").read_text())
    fixture.stop_process("server1", signal.SIGKILL)
    fixture.delete_site()
    fixture.create_site()
    fixture.start_agent(environment=environment)
    time.sleep(8)
    counts = count_lan_paths(10)
    return (
        counts["uplink"] == 0,
        format_result(
            "0 of 10 LAN probes of a suspended subscriber to reach the Internet",
            f"{counts['uplink']} through an uplink, with lan_route={fixture.get_status()['lan_route']}",
        ),
    )


run_test(check_block)
