#!/usr/bin/python3 -B
"""MAINT-1 and MAINT-6: SIGTERM of a gateway must lose no packet while another gateway works and has room.

BIRD stops on core-1, and its gateway hands its shards over. 8 s later, a gateway for which it is still a standby gets
SIGTERM. The third gateway is healthy. --control stops the gateway of core-1 instead of its BIRD.
"""

import signal
import time

from fixture.geneve_group import GeneveDeployment
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

SHARD_COUNT = 8


def check_promise():
    group = GeneveDeployment(SHARD_COUNT, shard_count=SHARD_COUNT)
    group.signal_service("core-1", "gateway" if IS_CONTROL else "bird", signal.SIGTERM)
    time.sleep(8)
    failed, *others = group.run_ctl("show", "gateways")["gateways"]
    print(f"{failed['name']}: shards={failed['shards']} standby_for={failed['standby_for']}")
    holder = max(others, key=lambda row: len(set(row["shards"]) & set(failed["standby_for"] or [])))
    host = holder["name"].removesuffix("-gateway")

    def stop_holder():
        start_time = time.monotonic()
        group.signal_service(host, "gateway", signal.SIGTERM)
        group.processes[host, "gateway"].wait(50)
        print(f"{holder['name']} exited after {time.monotonic() - start_time:.1f} s")

    flows = [group.create_flow(index, "down", 50, (200,)) for index in range(SHARD_COUNT)]
    streams, _, _ = record_trigger(group, flows, stop_holder, lead_s=0.5, tail_s=4)
    missing_counts = [len(stream.list_missing_numbers()) for stream in streams]
    stall_s = max(stream.find_longest_gap()[0] for stream in streams)
    return not any(missing_counts), format_result(
        "no missing packet", f"{missing_counts} per site, and a stall of {stall_s:.2f} s"
    )


run_test(check_promise)
