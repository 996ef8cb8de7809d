#!/usr/bin/python3 -B
"""docs/site-router.md: the forwarding block "outlasts a crash of the agent"; only a fallback or a stop lifts it.

The trigger deletes stackbond0, on which the agent exits with status 1. --control ends the agent with SIGKILL.
"""

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, count_lan_paths
from fixture.system import run_command


def check_lan_path():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    fixture.add_subscriber()
    agent = fixture.start_agent()
    fixture.wait_for_service()
    if IS_CONTROL:
        agent.kill()
    else:
        run_command("ip link delete stackbond0", "site")
    exit_status = agent.wait(10)
    counts = count_lan_paths(5)
    return counts["uplink"] == 0, format_result("0 LAN probes through an uplink", f"{counts}, {exit_status=}")


run_test(check_lan_path)
