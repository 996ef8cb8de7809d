#!/usr/bin/python3 -B
"""GATEWAY-2, MAINT-2: a gateway that hangs during its drain must stall its bundles for at most 1 s.

core-1-gateway is drained, and gets SIGSTOP as soon as the successor logs that it serves the site's shard. --control
sends that signal without a drain.
"""

import signal
import threading
import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    placement = deployment.read_placement()
    shard_id = placement["core-1"][0][0]
    successor = next(host for host, (_, standby_ids) in placement.items() if shard_id in standby_ids)
    address = deployment.add_site("site", f"--address 100.64.{8 * shard_id - 1}.200")[0]
    streams = [Stream("internet", INTERNET_ADDRESS, "site", address, packet_rate=100) for _ in range(8)]
    traffic = Traffic(streams)
    time.sleep(1)
    if not IS_CONTROL:
        log_path = deployment.get_log_path(successor, "gateway")
        offset = len(log_path.read_text())
        threading.Thread(target=deployment.try_ctl, args=["drain core-1-gateway"]).start()
        # The previous holder lowers its routes 40 ms after the commit, so wait_until() polls too slowly.
        while f"serving a shard: shard_id={shard_id}\n" not in log_path.read_text()[offset:]:
            time.sleep(0.001)
    deployment.signal_service("core-1", "gateway", signal.SIGSTOP)
    time.sleep(4)
    traffic.stop_traffic(1)
    stream = max(streams, key=Stream.get_longest_stall)
    return stream.get_longest_stall() <= 1, format_result("a stall of at most 1 s", stream.format_summary())


run_test(check_promise)
