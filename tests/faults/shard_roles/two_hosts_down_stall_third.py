#!/usr/bin/python3 -B
"""A bundle whose owner and holder run on the surviving host must carry traffic while two of three hosts are down.

--control powers off one host, and stops only the ledger member of the second.
"""

import signal
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, Expected, run_test

SITE_COUNT = 12
OUTAGE_S = 10


def check_promise():
    group = Deployment(SITE_COUNT)
    time.sleep(2)
    _, site_index = select_owner_and_holder(group)
    first_host, second_host = (host for host in group.hosts if host != group.get_owner_host(site_index))
    recorder = Recorder([group.create_flow(site_index, direction, 50, (200,)) for direction in ("up", "down")])
    time.sleep(2)
    if IS_CONTROL:
        group.signal_service(second_host, "ledger", signal.SIGKILL)
        group.power_off_hosts(first_host)
    else:
        group.power_off_hosts(first_host, second_host)
    time.sleep(OUTAGE_S)
    stalls = [round(stream.find_longest_gap()[0], 2) for stream in recorder.finish_recording(1)]
    return (max(stalls) <= 3, f"expected no stall over 3 s in an outage of {OUTAGE_S} s; got {stalls} s up and down")


run_test(check_promise, Expected.FAILURE)
