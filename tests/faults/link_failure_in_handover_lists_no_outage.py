#!/usr/bin/python3 -B
"""COUNT-1 and COUNT-6: a packet that a link failure of over 50 ms drops must be in a counter or in a listed outage.

A gateway gets SIGTERM, and during its handovers its link to the router is down for 0.1 s. The script stops at the first
violation. --control leaves the link up.
"""

import signal
import time

from fixture.geneve_group import GeneveDeployment
from fixture.recorded_group import record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.system import run_command

SITE_COUNT = 8
LINK_FAILURE_DELAYS_S = (0, 0.04, 0.01, 0.05, 0, 0.03, 0.02)


def stop_gateway(group, host, delay_s):
    group.signal_service(host, "gateway", signal.SIGTERM)
    time.sleep(delay_s)
    if not IS_CONTROL:
        run_command(f"ip link set {host} down; sleep 0.1; ip link set {host} up", "router-1")
    group.processes[host, "gateway"].wait()


def check_promise():
    group = GeneveDeployment(SITE_COUNT, has_separate_links=True)
    flows = [group.create_flow(index, "down", 300, (200,)) for index in range(SITE_COUNT)]
    for round_index, delay_s in enumerate(LINK_FAILURE_DELAYS_S):
        host = group.hosts[round_index % len(group.hosts)]
        outage_counts = [len(group.read_bundle(index)["gateway_outages"]) for index in range(SITE_COUNT)]
        streams, _, counters = record_trigger(group, flows, lambda: stop_gateway(group, host, delay_s), 0.5, 0)
        uncounted_counts = {
            index: count
            for index, stream in enumerate(streams)
            if (count := len(stream.send_times) - sum_packet_counters(counters[index])) > 0
            and len(group.read_bundle(index)["gateway_outages"]) == outage_counts[index]
        }
        if uncounted_counts:
            print([group.read_bundle(index)["gateway_outages"] for index in uncounted_counts])
            return False, format_result("an outage for uncounted packets", f"none for {uncounted_counts}")
        group.start_service(host, "gateway")
        time.sleep(4)
        group.wait_for_standbys()
    return True, "each packet is in a counter, or its bundle lists a new outage"


run_test(check_promise, Expected.INTERMITTENT_FAILURE)
