#!/usr/bin/python3 -B
"""MAINT-9: `key status` lists a server that is evicted but still runs, because it may have missed a step.

Server 2 is paused until its eviction. With --control, it stops in order, and is not listed.
"""

import signal

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    if IS_CONTROL:
        group.stop_services("server-2", signal_number=signal.SIGTERM)
    else:
        group.services["server-2"].send_stop_signal(signal.SIGSTOP)
        wait_until("server 2 is evicted", lambda: group.run_ctl("show servers")["servers"][1]["state"] == "evicted")
    states = {row["name"]: row["key_1"] for row in group.run_ctl("key status")["processes"]}
    return compare_values(None if IS_CONTROL else "no", states.get("core-2"))


run_test(check_promise)
