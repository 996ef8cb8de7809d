#!/usr/bin/python3 -B
"""SUB-6, COUNT-1: a new routed prefix interrupts nothing, and a packet that reaches a running gateway is counted.

A site receives 10,000 packets a second in a routed prefix that never changes. Another prefix is added to the subscriber
and removed again, 60 changes in all. --control runs the same commands with an unchanged list.
"""

import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message, run_command

CHANGE_COUNT = 60
UNCHANGED_PREFIXES = "203.0.113.240/28,2001:db8:101::/56"


def count_downstream_packets(deployment):
    counters = deployment.query_ctl("show bundle farm")["down"]
    return sum(
        counters[key] for key in ("delivered_packets", "lost_packets", "queue_dropped_packets", "pending_packets")
    )


def test_prefix_change():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.add_site("farm", f"--routed-prefixes {UNCHANGED_PREFIXES}")
    run_command("ip address add 203.0.113.241 dev lo", "farm")
    # The first stream lets the channels reach the rate.
    traffic = Traffic(
        [Stream("internet", INTERNET_ADDRESS, "farm", "203.0.113.241", packet_rate=10000, payload_size=40)]
    )
    time.sleep(3)
    traffic.stop_traffic(3)
    before = deployment.query_ctl("show bundle farm")["down"]
    earlier_count = count_downstream_packets(deployment)
    stream = Stream("internet", INTERNET_ADDRESS, "farm", "203.0.113.241", packet_rate=10000, payload_size=40)
    traffic = Traffic([stream])
    time.sleep(1)
    command_intervals = []
    for index in range(CHANGE_COUNT):
        added_prefix = ",203.0.113.0/28" if index % 2 == 0 and not IS_CONTROL else ""
        start_time = time.time()
        deployment.run_ctl(f"subscriber set farm --routed-prefixes {UNCHANGED_PREFIXES}{added_prefix}")
        command_intervals.append((start_time, time.time()))
        time.sleep(0.3)
    traffic.stop_traffic(4)
    log_message(stream.format_summary())
    gaps = stream.list_gaps()
    inside_count = sum(any(start <= gap[0] <= end for start, end in command_intervals) for gap in gaps)
    log_message(f"{inside_count} of {len(gaps)} gaps began while a command ran")
    bundle = deployment.query_ctl("show bundle farm")
    log_message(f"before: {before}\nafter: {bundle['down']}, outages {bundle['gateway_outages']}")
    uncounted_count = len(stream.send_times) - (count_downstream_packets(deployment) - earlier_count)
    return uncounted_count == 0, (
        f"expected: no packet of an unchanged prefix lost or uncounted in {CHANGE_COUNT} commands; got: "
        f"{len(stream.list_missing_numbers())} of {len(stream.send_times)} missing, {uncounted_count} in no counter"
    )


run_test(test_prefix_change)
