#!/usr/bin/python3 -B
"""CAP-1: a cap counts no more than the bytes that have passed its interface.

wan0 has no cap and has carried 500 MB. wan1 has used 150 of its 200 MB. The two exchange their names for 2 s, as when a
hotplug script renames modems. --control only sets both down and up.
"""

import time

from fixture.managed_sites import format_channel, set_profile
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.server_group import Group
from fixture.system import run_command
from fixture.router_support import download_from_modem, get_next_day_of_month, get_quota, wait_for_profile


def exchange_names(site):
    renames = "ip link set wan0 name spare; ip link set wan1 name wan0; ip link set spare name wan1;"
    routes = [
        f"ip route replace default via {channel.network}.1 metric {100 + index}"
        for index, channel in enumerate(site.channels)
    ]
    run_command(
        f"ip link set wan0 down; ip link set wan1 down; {'' if IS_CONTROL else renames}"
        f"ip link set wan0 up; ip link set wan1 up; {';'.join(routes)}",
        site.namespace,
    )


def check_count():
    group = Group()
    group.add_servers(1)
    set_profile(group, "lte", format_channel("wan1", quota_gb=0.2, quota_reset_day=get_next_day_of_month()))
    site = group.connect_sites(1, options="--profile lte")[0]
    wait_for_profile(site, 1)
    download_from_modem(site, 1, 150_000_000)
    download_from_modem(site, 0, 500_000_000)
    time.sleep(1)
    start_count = get_quota(site, 1)["used_bytes"]
    start_bytes = sum(channel.read_byte_count() for channel in site.channels)
    for _ in range(2):
        exchange_names(site)
        time.sleep(2)
    time.sleep(6)
    row = group.run_ctl("subscriber usage --channels")["channels"][0]
    passed_bytes = sum(channel.read_byte_count() for channel in site.channels) - start_bytes
    return row["used_bytes"] - start_count <= passed_bytes + 100_000, format_result(
        f"the count of {start_count} rises by at most the {passed_bytes} bytes of both uplinks",
        f"used_bytes={row['used_bytes']} state={row['state']}",
    )


run_test(check_count, Expected.FAILURE)
