#!/usr/bin/python3 -B
"""ORDER-3, MAINT-1, MAINT-6: a gateway's handover keeps each flow's order and loses no packet.

One site in each shard of core-3 receives four UDP flows in bursts of 80 ms, about three bursts a second. The test
drains and undrains core-3-gateway until a flow is reordered, at most 12 times. --control sends the same traffic without
that.
"""

import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message

MAX_ROUND_COUNT = 12


def test_handover():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    addresses = {
        f"site-{shard_id}": deployment.add_site(f"site-{shard_id}", f"--address 100.64.{8 * shard_id - 1}.200")[0]
        for shard_id in deployment.read_placement()["core-3"][0]
    }
    order_error_count = missing_count = 0
    for round_index in range(MAX_ROUND_COUNT):
        streams = [
            Stream("internet", INTERNET_ADDRESS, site, address, burst=(0.08, 0.28 + 0.011 * index))
            for index, (site, address) in enumerate(addresses.items())
            for _ in range(4)
        ]
        traffic = Traffic(streams)
        for command, duration_s in ("drain", 3.5), ("undrain", 7):
            start_time = time.time()
            if not IS_CONTROL:
                log_message(f"{command} core-3-gateway")
                deployment.run_ctl(f"{command} core-3-gateway")
            time.sleep(max(0.5, start_time + duration_s - time.time()))
        traffic.stop_traffic(1)
        for stream in streams:
            if stream.count_order_errors() or stream.list_missing_numbers():
                log_message(stream.format_summary())
            numbers = [number for number, _ in stream.arrivals]
            for index in range(1, len(numbers)):
                if numbers[index] <= numbers[index - 1]:
                    log_message(
                        f"  arrival order at {stream.arrivals[index][1] % 1000:.3f}: "
                        f"{numbers[max(0, index - 8):index + 8]}"
                    )
            order_error_count += stream.count_order_errors()
            missing_count += len(stream.list_missing_numbers())
            stream.send_socket.close()
            stream.receive_socket.close()
        if order_error_count:
            break
    for site in addresses:
        bundle = deployment.query_ctl(f"show bundle {site}")
        if bundle["down"]["lost_packets"] or bundle["down"]["queue_dropped_packets"] or bundle["gateway_failovers"]:
            log_message(
                f"{site}: {bundle['down']}, {bundle['gateway_failovers']} failovers, outages "
                f"{bundle['gateway_outages']}"
            )
    return order_error_count == 0 and missing_count == 0, (
        f"expected: no reordered and no missing packet; got: {order_error_count} reorderings and {missing_count} "
        "missing "
        f"packets in {round_index + 1} rounds"
    )


run_test(test_handover)
