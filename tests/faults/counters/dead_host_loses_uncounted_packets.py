#!/usr/bin/python3 -B
"""A boundary: what the core sends to a dead host is in no counter, but within a listed outage and `unobserved_ms`.

The holder's host loses power under downstream traffic. --control keeps it.
"""

from datetime import datetime

from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, format_result, run_test

MAX_OUTAGE_MS = 1000


def check_promise() -> tuple[bool, str]:
    group = Deployment(1)
    holder = group.get_holder_host(0)
    before = group.read_bundle(0)
    (stream,), _, (counters,) = record_trigger(
        group, [group.create_flow(0, "down", 500, (200,))], lambda: IS_CONTROL or group.power_off_hosts(holder)
    )
    after = group.read_bundle(0)
    outages = [row for row in after["gateway_outages"] if row not in before["gateway_outages"]]
    print(f"{counters=} {outages=}")
    intervals = [[datetime.fromisoformat(row[key]).timestamp() for key in ("start", "end")] for row in outages]
    # The times of the list are whole milliseconds.
    listed_count = sum(
        any(start - 0.001 <= stream.send_times[number] <= end + 0.001 for start, end in intervals)
        for number in stream.list_missing_numbers()
    )
    uncounted_count = len(stream.send_times) - sum_packet_counters(counters)
    listed_ms = max((row["duration_ms"] for row in outages), default=0)
    unobserved_ms = after.get("unobserved_ms", 0) - before.get("unobserved_ms", 0)
    is_counted = -counters.get("unconfirmed", 0) <= uncounted_count <= listed_count
    return is_counted and listed_ms <= min(unobserved_ms, MAX_OUTAGE_MS), format_result(
        f"every uncounted packet in an outage of at most {MAX_OUTAGE_MS} ms, which unobserved_ms includes",
        f"{uncounted_count=} {listed_count=} {listed_ms=} {unobserved_ms=}",
    )


run_test(check_promise)
