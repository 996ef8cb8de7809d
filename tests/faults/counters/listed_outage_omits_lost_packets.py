#!/usr/bin/python3 -B
"""COUNT-6: a downstream packet that is lost outside every listed outage must be in a counter.

The holder's process is killed, and then the host of the next holder loses power. --control applies no fault.
"""

import signal
import time
from datetime import datetime

from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, format_result, run_test

# From a packet's send time to its arrival at the gateway, and the resolution of the listed times.
MAX_TRANSIT_TIME_S = 0.005


def check_promise():
    group = Deployment(1)
    flows = [group.create_flow(0, "down", 1000, (200,))]
    faults = (lambda host: group.restart_service(host, "gateway", signal.SIGKILL, 2), group.power_off_hosts)
    unexplained_count = 0
    for apply_fault in faults:
        time.sleep(2)
        group.wait_for_standbys()
        host = group.get_holder_host(0)
        (stream,), _, (counters,) = record_trigger(group, flows, lambda: IS_CONTROL or apply_fault(host), 1, 5)
        outages = [
            [datetime.fromisoformat(outage[key]).timestamp() for key in ("start", "end")]
            for outage in group.read_bundle(0)["gateway_outages"]
        ]
        unlisted_count = sum(
            not any(start - MAX_TRANSIT_TIME_S <= stream.send_times[number] <= end for start, end in outages)
            for number in stream.list_missing_numbers()
        )
        counted_count = sum_packet_counters(counters) - len(stream.arrival_numbers)
        print(f"{host}: missing={len(stream.list_missing_numbers())} {unlisted_count=} {counters=} {outages=}")
        unexplained_count += max(unlisted_count - counted_count, 0)
    return unexplained_count == 0, format_result("0 lost packets in no counter and no outage", unexplained_count)


run_test(check_promise)
