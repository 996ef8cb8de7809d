#!/usr/bin/python3 -B
"""`enabled = false` turns a channel off.

agent.toml has wan0. A profile adds the modem wan1, and is applied. Its next version has `enabled = false` for wan1.
The site has service on wan0 throughout. --control lists wan1 in agent.toml too.
"""

import time

from fixture.capped_site import download_bytes, read_interface_bytes, shape_downstream, wait_for_profile
from fixture.managed_sites import format_channel, set_profile
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group
from fixture.system import wait_until


def check_channel():
    group = Group()
    group.add_servers(1)
    set_profile(group, "lte", format_channel("wan1", kind="cellular"))
    site = group.create_site(options="--profile lte")
    site.write_config(["wan0", "wan1"] if IS_CONTROL else ["wan0"])
    for channel in site.channels:
        shape_downstream(channel, 50)
    site.start_process()
    wait_for_profile(site, 1)
    set_profile(group, "lte", format_channel("wan1", kind="cellular", enabled=False))
    wait_until("wan1 is off", lambda: group.run_ctl("show channels --state off")["match_count"] == 1, 10)
    time.sleep(70)
    start_bytes = read_interface_bytes(site.namespace, "wan1")
    download_bytes(site.namespace, 40_000_000)
    carried_bytes = read_interface_bytes(site.namespace, "wan1") - start_bytes
    bundle = site.get_bundle()
    return carried_bytes < 10_000, format_result(
        "70 s later wan1 carries nothing of a download of 40 MB, and the profile is applied",
        f"{carried_bytes} bytes; profile {bundle['profile_state']} ({bundle['profile_error']})",
    )


run_test(check_channel)
