#!/usr/bin/python3 -B
"""CAP-6, CAP-7: the ledger keeps an offline site's count, and a replaced router continues from it.

A site downloads 420 MB at 40 Mbit/s, with a cap of 600 MB. Its agent is stopped with SIGTERM 10 s later. The router
is replaced after the owner has released the bundle. --control downloads them at 200 Mbit/s, in fewer reports.
"""

import signal
import time

from fixture.managed_sites import format_channel, set_profile
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.server_group import Group
from fixture.system import run_command, wait_until
from fixture.router_support import download_bytes, get_next_day_of_month, get_quota, shape_downstream, wait_for_profile

QUOTA_BYTES = 600_000_000
DOWNLOAD_BYTES = 420_000_000
# journal/data_caps.md: the ledger follows in steps of 2% of the quota, and when a site falls silent.
MAX_LOST_BYTES = QUOTA_BYTES // 50


def read_used_bytes(group):
    return group.run_ctl("subscriber usage --channels")["channels"][0]["used_bytes"]


def check_count():
    keys = {"quota_gb": QUOTA_BYTES / 1e9, "quota_reset_day": get_next_day_of_month()}
    group = Group()
    group.add_servers(1)
    set_profile(group, "lte", format_channel("wan0", **keys))
    site = group.connect_sites(1, [None], "--profile lte")[0]
    wait_for_profile(site, 1)
    shape_downstream(site.channels[0], 200 if IS_CONTROL else 40)
    download_bytes(site.namespace, DOWNLOAD_BYTES)
    time.sleep(10)
    reported_bytes = read_used_bytes(group)
    site.stop_process(signal.SIGTERM)
    wait_until("the bundle is released", lambda: site.get_bundle()["state"] == "offline", 80, 1)
    saved_bytes = read_used_bytes(group)
    run_command(f"rm {group.directory}/{site.name}/stackbond0.state*")
    site.start_process()
    wait_for_profile(site, 1)
    time.sleep(3)
    continued_bytes = get_quota(site, 0)["used_bytes"]
    return min(saved_bytes, continued_bytes) >= reported_bytes - MAX_LOST_BYTES, format_result(
        f"the reported {reported_bytes} bytes, within 2% of the quota",
        f"{saved_bytes} saved, and {continued_bytes} at the new router",
    )


run_test(check_count, Expected.FAILURE)
