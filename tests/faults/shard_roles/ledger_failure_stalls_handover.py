#!/usr/bin/python3 -B
"""Established bundles must carry traffic without a ledger quorum, also if it is lost during a gateway's drain.

All ledger members are paused for 6 s as soon as the draining gateway logs its first handover. --control pauses them
without a drain.
"""

import signal
import threading
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, run_test

SITE_COUNT = 12
PAUSE_S = 6


def check_promise():
    group = Deployment(SITE_COUNT)
    flows = [group.create_flow(index, "up", 50, (200,)) for index in range(SITE_COUNT)]

    def pause_ledger(host):
        drain = threading.Thread(target=lambda: IS_CONTROL or group.try_ctl("drain", f"{host}-gateway"))
        with open(group.directory / f"{host}-gateway.log") as log:
            log.read()
            drain.start()
            deadline = time.monotonic() + 3
            while "handing over a shard" not in log.read() and time.monotonic() < deadline:
                time.sleep(0.0001)
        for signal_number, duration_s in ((signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, 0)):
            for member in group.hosts:
                group.signal_service(member, "ledger", signal_number)
            time.sleep(duration_s)
        drain.join()

    longest_stall_s = 0
    for host in group.hosts:
        streams, _, _ = record_trigger(group, flows, lambda: pause_ledger(host))
        stalls = [round(stream.find_longest_gap()[0], 2) for stream in streams]
        print(f"{host}: longest stall of each site in seconds: {stalls}")
        if (longest_stall_s := max(stalls)) > 3:
            break
        group.run_ctl("undrain", f"{host}-gateway")
        time.sleep(6)
    return (
        longest_stall_s <= 3,
        f"expected no stall over 3 s; got {longest_stall_s} s in a ledger pause of {PAUSE_S} s",
    )


run_test(check_promise)
