#!/usr/bin/python3 -B
"""COUNT-6: a downstream packet that is lost outside every listed outage must be in a counter.

The holder's switch port forwards nothing for 0.3 to 0.45 s, which ends in a handover and not in a takeover.
--control disconnects the port for 2 s, which ends in a takeover.
"""

import time
from datetime import datetime

from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, format_result, run_test

FAILURE_DURATIONS_S = (2, 2, 2) if IS_CONTROL else (0.3, 0.35, 0.4, 0.45, 0.3, 0.35, 0.4, 0.45)
PACKET_RATE = 500
# The outage's times are rounded, and a packet needs time to reach the switch.
TOLERANCE_S = 0.02


def disconnect_host(group, host, duration_s):
    group.run_in_namespace(
        "switch", f"ip link set {host} nomaster; sleep {duration_s}; ip link set {host} master private"
    )


def count_unexplained_packets(group, flow, duration_s):
    """Returns the number of missing packets of `flow` that are in no counter and in no listed outage."""
    host = group.get_holder_host(0)
    (stream,), start_time, (counters,) = record_trigger(
        group, [flow], lambda: disconnect_host(group, host, duration_s), lead_s=1, tail_s=3
    )
    outages = [
        [round(datetime.fromisoformat(outage[key]).timestamp() - start_time, 3) for key in ("start", "end")]
        for outage in group.read_bundle(0)["gateway_outages"]
    ]
    loss_times = [round(stream.send_times[number] - start_time, 3) for number in stream.list_missing_numbers()]
    listed_count = sum(
        any(start - TOLERANCE_S <= loss_time <= end + TOLERANCE_S for start, end in outages) for loss_time in loss_times
    )
    uncounted_count = len(stream.send_times) - sum_packet_counters(counters)
    print(
        f"{host} for {duration_s} s: lost from {loss_times[:1]} to {loss_times[-1:]} s, {uncounted_count=}, "
        f"{listed_count=}, outages={[outage for outage in outages if outage[1] > 0]}, {counters=}"
    )
    return max(uncounted_count - listed_count, 0)


def check_promise():
    group = Deployment(1)
    flow = group.create_flow(0, "down", PACKET_RATE, (200,))
    unexplained_count = 0
    for duration_s in FAILURE_DURATIONS_S:
        if unexplained_count := count_unexplained_packets(group, flow, duration_s):
            break
        group.wait_for_standbys()
        time.sleep(5)
    return unexplained_count == 0, format_result("0 lost packets in no counter and no outage", unexplained_count)


run_test(check_promise)
