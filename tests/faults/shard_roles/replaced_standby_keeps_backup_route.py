#!/usr/bin/python3 -B
"""COUNT-1 and GATEWAY-5: the packets that the core sends to a running gateway in a takeover are delivered or counted.

The host of the first gateway cannot reach the ledger's client port, so the other gateways replace it as their standby.
Then one of them crashes. --control leaves the port reachable.
"""

import signal
import time

from fixture.geneve_group import GeneveDeployment
from fixture.ledger_filter import filter_ledger_port
from fixture.recorded_group import record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 6
PACKET_RATE = 200
# The router sends to the crashed gateway for under 250 ms.
MAX_UNCOUNTED_COUNT = PACKET_RATE // 4


def check_promise():
    group = GeneveDeployment(SITE_COUNT, shard_count=16)
    flows = [group.create_flow(index, "down", PACKET_RATE, (200,)) for index in range(SITE_COUNT)]
    with filter_ledger_port("core-1", "accept" if IS_CONTROL else "drop"):
        time.sleep(12)
        streams, _, counters = record_trigger(
            group, flows, lambda: group.signal_service("core-2", "gateway", signal.SIGKILL), 0.5, 6
        )
    uncounted_counts = [len(stream.send_times) - sum_packet_counters(row) for stream, row in zip(streams, counters)]
    print("missing:", [len(stream.list_missing_numbers()) for stream in streams])
    return max(uncounted_counts) <= MAX_UNCOUNTED_COUNT, format_result(
        f"at most {MAX_UNCOUNTED_COUNT} uncounted packets per site", uncounted_counts
    )


run_test(check_promise)
