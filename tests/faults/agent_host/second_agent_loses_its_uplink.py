#!/usr/bin/python3 -B
"""AGENT-1, AGENT-8: each of two agents on one router keeps its channel, and connections to its uplink's address.

The first agent has wan0 and the default routes. The second has wan1, its own device and tables, and one prefix. The
router has rp_filter = 1, or 2 with --loose. With --control the first agent also routes only one prefix. With
--release-agent both agents are those of 15c68c6.
"""

import sys
import time

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, get_release_program, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, run_command, try_command, wait_until

RP_FILTER = 2 if "--loose" in sys.argv else 1
SECOND_DESTINATION = "198.51.100.2"


def can_ping(address, namespace):
    return try_command(f"ping -c 3 -i 0.2 -W 1 {address}", namespace).returncode == 0


def start_second_agent(fixture, agent_path):
    key_path, config_path = fixture.directory / "office.key", fixture.directory / "office.toml"
    fixture.run_ctl(f"subscriber add office --public-key {fixture.run_ctl(f'key generate {key_path}')}")
    text = fixture.run_ctl(
        f"subscriber config office --interface wan1 --routes {SECOND_DESTINATION}/32 --private-key-file {key_path}"
    )
    settings = 'version = 1\ndevice = "stackbond1"\nfirst_routing_table = 4800'
    config_path.write_text(text.replace("version = 1", settings, 1) + "\n")
    fixture.start_process("second_agent", "site", [agent_path, "--config", config_path])
    wait_until("stackbond1 has its route", lambda: "stackbond1" in run_command("ip route", "site"))


def check_second_agent():
    is_release = "--release-agent" in sys.argv
    agent_path = get_release_program("stackbond-agent") if is_release else PROGRAM_DIRECTORY / "stackbond-agent"
    fixture = Fixture()
    fixture.create_site()
    run_command(f"sysctl -qw net.ipv4.conf.all.rp_filter={RP_FILTER}", "site")
    run_command(f"ip address add {SECOND_DESTINATION}/24 dev eth0", "internet")
    fixture.start_group()
    start_second_agent(fixture, agent_path)

    def probe_second_agent():
        return {"has_service": can_ping(SECOND_DESTINATION, "site"), "wan1_answers": can_ping("10.1.1.2", "internet")}

    wait_until("the second agent works alone", lambda: all(probe_second_agent().values()))
    fixture.add_subscriber(uplink_count=1)
    if IS_CONTROL:
        fixture.replace_text(fixture.site_directory / "agent.toml", "0.0.0.0/0", "198.51.100.3/32")
    fixture.start_agent(agent_path.parent)
    wait_until("the first agent is connected", lambda: fixture.get_status().get("state") == "connected")
    time.sleep(10)
    log_message(run_command("ip route show table 4800", "site"))
    return compare_values({"has_service": True, "wan1_answers": True}, probe_second_agent())


run_test(check_second_agent)
