#!/usr/bin/python3 -B
"""`show bundle` prints the agent's version, also at a new owner, and "unknown" for an agent of an earlier release."""

import subprocess
import time

from fixture.runner import PROGRAM_DIRECTORY, compare_values, get_release_program, run_test
from fixture.server_group import Group

# An agent sends its first channel report within a second.
REPORT_DELAY_S = 2


def check_promise() -> tuple[bool, str]:
    version = subprocess.check_output([PROGRAM_DIRECTORY / "stackbond-agent", "--version"], text=True).split()[-1]
    group = Group()
    group.add_servers(2)
    sites = group.connect_sites(1)
    for release in ("eae0d1e", "15c68c6"):
        group.agent_program = get_release_program("stackbond-agent", release)
        sites += group.connect_sites(1)
    time.sleep(REPORT_DELAY_S)
    versions = [site.get_bundle().get("agent_version") for site in sites]
    group.run_ctl(f"drain {sites[0].get_bundle()['owner']}")
    time.sleep(REPORT_DELAY_S)
    for site in sites:
        lines = group.try_ctl(f"show bundle {site.name}").stdout.splitlines()
        versions += [line.split()[-1] for line in lines if "agent version:" in line]
    return compare_values([version, None, None, version, "unknown", "unknown"], versions)


run_test(check_promise)
