#!/usr/bin/python3 -B
"""MAINT-6: SIGTERM must end a gateway within 10 s while the ledger has a quorum.

The standby's host cannot reach the ledger's client port. 8 s later, the holder gets SIGTERM. It and the third gateway
reach the ledger, which keeps all three members. --control leaves the port reachable.
"""

import signal
import time

from fixture.ledger_filter import filter_ledger_port
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.single_shard import SingleShardGroup
from fixture.system import measure_time_until

# The packaged unit's TimeoutStopSec, after which systemd sends SIGKILL.
STOP_TIMEOUT_S = 45


def check_promise():
    group = SingleShardGroup()
    with filter_ledger_port(group.standby_host, "accept" if IS_CONTROL else "drop"):
        time.sleep(8)
        group.signal_service(group.holder_host, "gateway", signal.SIGTERM)
        process = group.processes[group.holder_host, "gateway"]
        duration_s = measure_time_until(lambda: process.poll() is not None, STOP_TIMEOUT_S)
        # This commit fails without a quorum.
        group.run_ctl("subscriber", "set", "site-0", "--down-mbps", 10)
    return duration_s is not None and duration_s <= 10, format_result(
        "an exit within 10 s", f"none within {STOP_TIMEOUT_S} s" if duration_s is None else f"{duration_s:.1f} s"
    )


run_test(check_promise)
