#!/usr/bin/python3 -B
"""AGENT-1, AGENT-2 and AGENT-10: the LAN has only the prefix of the site's current subscriber.

The operator stops the agent, removes the subscriber and adds it again with a token. The router enrols and starts its
agent, without a reboot. With --control the subscriber gets another address and a new token instead.
"""

import re
import time

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.site_router import Fixture
from fixture.system import run_command


def check_prefixes():
    fixture = Fixture()
    fixture.connect_site()
    fixture.stop_process("agent")
    fixture.run_ctl("subscriber set farm --address 100.64.9.9" if IS_CONTROL else "subscriber remove farm")
    token = fixture.run_ctl("subscriber token --add farm").splitlines()[-1].split(",")[1]
    config_path = fixture.site_directory / "agent.toml"
    config_path.unlink()
    run_command(
        f"{PROGRAM_DIRECTORY}/stackbond-agent enrol {token} --interface wan0,wan1 --directory {config_path.parent}",
        "site",
    )
    fixture.replace_text(config_path, "version = 1", 'version = 1\nlan_interface = "lan0"')
    fixture.start_agent()
    fixture.wait_for_service()
    time.sleep(5)
    prefix = fixture.get_status()["addresses"][1].split("::")[0]
    lan_addresses = re.findall(r"inet6 (\S+)", run_command("ip -6 address show dev lan0 scope global", "site"))
    return compare_values([f"{prefix}::2/64"], lan_addresses)


run_test(check_prefixes)
