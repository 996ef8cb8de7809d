#!/usr/bin/python3 -B
"""A drained server wins a bundle that has lost its service and finds no other owner (docs/architecture.md).

In the group of the deployment guide, two servers are drained without --force, and the third one crashes. --control
drains only one.
"""

import signal
import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.small_group import SmallDeployment

MAX_STALL_S = 3


def check_promise():
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement(stable_s=1)
    addresses = {name: group.add_site(name)[0] for name in ("site-0", "site-1")}
    for name in ("core-2",) if IS_CONTROL else ("core-2", "core-3"):
        group.run_ctl(f"drain {name}")
    streams = [open_stream_pair(*item, packet_rate=50)[0] for item in addresses.items()]
    traffic = Traffic(streams)
    time.sleep(1)
    group.stop_service("core-1", "server", signal.SIGKILL)
    time.sleep(12)
    traffic.stop_traffic(0.5)
    print("problems:", [row["code"] for row in group.query_ctl("status")["problems"]])
    print(*group.get_log_path("site-0", "agent").read_text().splitlines()[-4:], sep="\n")
    stalls = [round(stream.get_longest_stall(), 1) for stream in streams]
    return max(stalls) <= MAX_STALL_S, format_result(f"stalls of at most {MAX_STALL_S} s", stalls)


run_test(check_promise, Expected.FAILURE)
