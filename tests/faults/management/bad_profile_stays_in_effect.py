#!/usr/bin/python3 -B
"""A profile that gives no service for 60 s is rolled back to the former one, and is not tried again after a reboot.

The first site's profile replaces its channels with a missing interface, and the second one's has wrong gateways. The
third one's names only a missing interface, so that site keeps its service.
"""

import time

from fixture.managed_sites import (
    format_channel,
    list_differences,
    measure_time_until_state,
    read_agent_status,
    set_profile,
)
from fixture.runner import run_test
from fixture.server_group import Group
from fixture.system import poll_until, wait_until

FORMER_PROFILE = format_channel("wan0", kind="dsl")
BAD_PROFILES = [
    format_channel("wan0", enabled=False) + format_channel("wan1", enabled=False) + format_channel("wan9"),
    format_channel("wan0", gateway="172.16.2.77") + format_channel("wan1", gateway="172.17.2.77"),
    format_channel("wan9"),
]


def check_rollback():
    group = Group()
    group.add_servers(2)
    sites = group.connect_sites(len(BAD_PROFILES))
    for site in sites:
        set_profile(group, site.name, FORMER_PROFILE)
        group.run_ctl(f"subscriber set {site.name} --profile {site.name}")
        wait_until("the former profile is applied", lambda: site.get_bundle()["profile_state"] == "applied", 10)
    start_time = time.monotonic()
    for site, text in zip(sites, BAD_PROFILES):
        set_profile(group, site.name, text)
    time.sleep(start_time + 57 - time.monotonic())
    actual = {"service after 57 s": [site.has_service(1) for site in sites]}
    poll_until(lambda: group.run_ctl("profile status --state rolled_back")["sites"][2:], 8, 0.3)
    actual["errors"] = [row["error"] for row in group.run_ctl("profile status --state rolled_back")["sites"]]
    actual["service after 67 s"] = [site.has_service(1) for site in sites]
    sites[0].stop_process()
    sites[0].start_process()
    wait_until("the site has service after its reboot", lambda: sites[0].has_service(1), 10)
    time.sleep(2)
    actual["rolled back after the reboot"] = measure_time_until_state(sites[0], "rolled_back", 1) is not None
    actual["kinds"] = [[channel["kind"] for channel in read_agent_status(site)["channels"]] for site in sites]
    return list_differences(
        {
            "service after 57 s": [False, False, True],
            "errors": ["the site had no service for 60 s"] * 2 + ["none of its channels worked for 60 s"],
            "service after 67 s": [True] * 3,
            "rolled back after the reboot": True,
            "kinds": [["dsl", None]] * 3,
        },
        actual,
    )


run_test(check_rollback)
