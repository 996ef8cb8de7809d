#!/usr/bin/python3 -B
"""The downstream counters of a bundle must not add up to more packets than the core has sent.

On the guide's deployment, the host that is both the owner and the holder of the most sites loses power for 2 s.
The script stops at the first excess. --control kills only that host's gateway.
"""

import signal
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, run_test

SITE_COUNT = 12
ROUND_COUNT = 1 if IS_CONTROL else 3


def check_promise():
    group = Deployment(SITE_COUNT)
    time.sleep(2)
    flows = [group.create_flow(index, "down", 250, (500,)) for index in range(SITE_COUNT)]

    def fail_host(host):
        if IS_CONTROL:
            return group.restart_service(host, "gateway", signal.SIGKILL, delay_s=2)
        group.power_off_hosts(host)
        time.sleep(2)
        group.power_on_hosts(host)

    for round_index in range(ROUND_COUNT):
        group.wait_for_standbys()
        host, _ = select_owner_and_holder(group)
        placements = [(group.get_owner_host(index), group.get_holder_host(index)) for index in range(SITE_COUNT)]
        streams, _, counter_rows = record_trigger(group, flows, lambda: fail_host(host), 2.3, tail_s=6)
        excess_count = 0
        for index, (stream, counters) in enumerate(zip(streams, counter_rows)):
            if sum_packet_counters(counters) > len(stream.send_times):
                excess_count += sum_packet_counters(counters) - len(stream.send_times)
                print(
                    f"site-{index}: owner_and_holder={placements[index]} sent={len(stream.send_times)} "
                    f"missing={len(stream.list_missing_numbers())} counters={counters}"
                )
        if excess_count > 0:
            break
    return (
        excess_count <= 0,
        f"expected 0 more packets counted than sent; got {excess_count} in round {round_index + 1}",
    )


run_test(check_promise)
