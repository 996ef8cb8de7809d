#!/usr/bin/python3 -B
"""A site whose assigned profile enables a working uplink gets service.

Version 1 disables wan0. wan1 is about to be cancelled, so version 2 enables wan0 and disables wan1. wan1 ends after the
site has received it, and wan0's line works only 70 s later. --control lets wan0 work after 40 s.
"""

import time

from fixture.capped_site import wait_for_profile
from fixture.managed_sites import format_channel, read_agent_status, set_profile
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group
from fixture.system import poll_until, run_command, wait_until


def check_service():
    group = Group()
    group.add_servers(1)
    set_profile(group, "rural", format_channel("wan0", enabled=False))
    site = group.connect_sites(1, options="--profile rural")[0]
    wait_for_profile(site, 1)
    run_command(f"ip link set {site.channels[0].peer} down")
    set_profile(group, "rural", format_channel("wan0", enabled=True) + format_channel("wan1", enabled=False))
    wait_until("version 2 is on trial", lambda: read_agent_status(site)["profile"]["version"] == 2, 10)
    run_command(f"ip link set {site.channels[1].peer} down")
    time.sleep(40 if IS_CONTROL else 70)
    run_command(f"ip link set {site.channels[0].peer} up")
    results = [poll_until(site.has_service, 40)]
    time.sleep(5)
    group.run_ctl("profile set rural rural.profile.toml --retry")
    time.sleep(5)
    site.stop_process()
    site.start_process()
    results.append(poll_until(site.has_service, 40))
    return all(results), format_result(
        "service on wan0 within 40 s, and again after --retry and a reboot",
        f"{results}; profile {read_agent_status(site)['profile']}",
    )


run_test(check_service)
