#!/usr/bin/python3 -B
"""SUB-6, COUNT-1: a route change that waits for the kernel's RTNL lock must not interrupt the gateway's other routes.

A subscriber gets a routed prefix while the removal of many interfaces holds that lock. --control keeps the interfaces.
"""

import threading
import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, run_command

INTERFACE_COUNT = 6000
# Twice the timeout of the route watchdog.
MIN_LOCK_DURATION_S = 1


def check_promise():
    run_command(f"seq -f 'link add b%g group 7 type bridge' {INTERFACE_COUNT} | ip -batch -")
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    stream = Stream("internet", INTERNET_ADDRESS, "farm", deployment.add_site("farm")[0], packet_rate=500)
    traffic = Traffic([stream])
    time.sleep(1)
    start_time = time.monotonic()
    removal = threading.Thread(target=run_command, args=["sleep 2" if IS_CONTROL else "ip link delete group 7"])
    removal.start()
    time.sleep(0.1)
    deployment.run_ctl("subscriber set farm --routed-prefixes 203.0.113.0/28")
    removal.join()
    if time.monotonic() - start_time < MIN_LOCK_DURATION_S:
        raise SetupError(f"the removal of {INTERFACE_COUNT} interfaces took under {MIN_LOCK_DURATION_S} s")
    time.sleep(2)
    traffic.stop_traffic(2)
    return compare_values(0, len(stream.list_missing_numbers()))


run_test(check_promise)
