#!/usr/bin/python3 -B
"""AGENT-6: a router that the group refuses with unknown_subscriber never falls back.

A second router enrols as the subscriber, which revokes the key of the first. The gateway then crashes, and the first
router's LAN must stay blocked. With --control the gateway keeps running.
"""

import signal

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, poll_until, run_command, wait_until


def start_second_router(fixture):
    fixture.create_namespace("second")
    run_command(
        """ip link add second type veth peer name wan0 netns second
        ip address add 10.2.0.1/24 dev second; ip link set second up
        ip -n second address add 10.2.0.2/24 dev wan0; ip -n second link set wan0 up
        ip -n second route add default via 10.2.0.1 metric 100""",
        "isp",
    )
    token = fixture.run_ctl("subscriber token farm").splitlines()[-1].split(",")[1]
    agent, directory = PROGRAM_DIRECTORY / "stackbond-agent", WORK_DIRECTORY / "second"
    run_command(f"{agent} enrol {token} --interface wan0 --directory {directory}", "second")
    fixture.start_process("second-agent", "second", [agent, "--config", directory / "agent.toml"])
    wait_until("the second router has service", lambda: get_lan_path(namespace="second") == "bundle")


def check_block():
    fixture = Fixture()
    fixture.connect_site_with_fallback(5)
    start_second_router(fixture)
    wait_until("the first router is refused", lambda: fixture.get_status()["refusal"] == "unknown_subscriber")
    poll_until(lambda: get_lan_path() == "uplink", 8)
    log_message(fixture.summarize_status())
    paths = {"before": get_lan_path()}
    if not IS_CONTROL:
        fixture.stop_process("gateway", signal.SIGKILL)
    poll_until(lambda: get_lan_path() == "uplink", 15)
    log_message(fixture.summarize_status())
    log_message((fixture.site_directory / "stackbond0.state").read_text().splitlines()[1:])
    return compare_values({"before": "none", "after": "none"}, paths | {"after": get_lan_path()})


run_test(check_block)
