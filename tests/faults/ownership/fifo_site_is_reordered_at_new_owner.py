#!/usr/bin/python3 -B
"""ORDER-3: each flow keeps its order when the owner crashes, also with `queue_discipline = "fifo"`.

A site with two channels of 30 ms receives one UDP flow of 500 packets per second, and its owner is killed twice.
With --restart-agent the agent restarts instead. --control keeps the default `queue_discipline`.
"""

import signal
import sys
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import log_message


def check_flow_order():
    group = Group()
    group.add_servers(3)
    (site,) = group.connect_sites(1, (30, 30), queue_discipline="fair" if IS_CONTROL else "fifo")
    stream = Stream(site, "down", packets_per_second=500)
    for _ in range(2):
        time.sleep(3)
        if "--restart-agent" in sys.argv:
            site.stop_process(signal.SIGTERM)
            site.start_process()
        else:
            group.find_owner(site).stop_process()
    time.sleep(3)
    (result,) = finish_streams([stream])
    numbers = [number for number, _ in stream.received]
    if index := next((index for index in range(1, len(numbers)) if numbers[index] <= numbers[index - 1]), None):
        log_message(f"order of arrival: {numbers[max(index - 4, 0):index + 12]}")
    return result["misordered"] == 0, format_result("0 misordered packets", result)


run_test(check_flow_order)
