#!/usr/bin/python3 -B
"""A replaced router continues from the ledger's count, and over_quota = "off" sends nothing.

A profile caps wan1 at 20 MB, which is used up. The DSL line wan0 fails, and the router is replaced: it starts without
its state files. The line returns 70 s later. --control restarts the router with its state files.
"""

import time

from fixture.capped_site import (
    download_bytes,
    download_from_modem,
    get_next_day_of_month,
    get_quota,
    read_interface_bytes,
    shape_downstream,
    wait_for_profile,
)
from fixture.managed_sites import format_channel, set_profile
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group
from fixture.system import log_message, run_command, wait_until

QUOTA_BYTES = 20_000_000


def check_cap():
    keys = {"quota_gb": QUOTA_BYTES / 1e9, "quota_reset_day": get_next_day_of_month(), "over_quota": "off"}
    group = Group()
    group.add_servers(1)
    set_profile(group, "lte", format_channel("wan1", **keys))
    site = group.connect_sites(1, options="--profile lte")[0]
    wait_for_profile(site, 1)
    for channel in site.channels:
        shape_downstream(channel, 100)
    download_from_modem(site, 1, QUOTA_BYTES)
    wait_until(
        "the ledger has the used-up cap",
        lambda: any("reached=100%" in change["details"] for change in group.run_ctl("history list site-1")["changes"]),
    )
    run_command(f"ip link set {site.channels[0].peer} down")
    site.stop_process()
    if not IS_CONTROL:
        run_command(f"rm {group.directory}/{site.name}/stackbond0.state*")
    site.start_process()
    wait_until("the router has the used-up cap", lambda: get_quota(site, 1)["state"] == "used_up", 10)
    time.sleep(70)
    run_command(f"ip link set {site.channels[0].peer} up")
    wait_until("wan0 is up", lambda: [row["state"] for row in site.get_bundle()["channels"]][:1] == ["up"], 20)
    time.sleep(10)
    start_bytes = read_interface_bytes(site.namespace, "wan1")
    download_bytes(site.namespace, 100_000_000)
    carried_bytes = read_interface_bytes(site.namespace, "wan1") - start_bytes
    bundle = site.get_bundle()
    log_message(f"usage: {group.run_ctl('subscriber usage --channels')['channels']}")
    return carried_bytes < 10_000, format_result(
        "wan1 carries nothing of a download of 100 MB, and its cap is used_up",
        f"{carried_bytes} bytes; cap state {get_quota(site, 1)['state']}; profile {bundle['profile_state']}"
        f" ({bundle['profile_error']})",
    )


run_test(check_cap)
