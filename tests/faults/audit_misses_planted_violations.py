#!/usr/bin/python3 -B
"""The checks of fixture/audit_checks.py must accept a correct record, and name each violation that is planted in it."""

from collections import Counter
from collections.abc import Callable
from typing import Any

from fixture.audit_checks import FlowRecord, RoundRecord, check_round, check_sessions
from fixture.audit_faults import parse_faults
from fixture.audit_group import Site
from fixture.recorded_group import Stream
from fixture.runner import compare_values, run_test

PACKET_COUNT, PACKET_SIZE, INTERVAL_S = 1500, 1000, 0.01
PLAN_KBPS = 800


def make_bundle(packet_count: int) -> dict[str, Any]:
    return {"sequence_errors": 0, "gateway_outages": []} | {
        direction: {
            "delivered_packets": packet_count,
            "delivered_bytes": packet_count * PACKET_SIZE,
            "queue_dropped_packets": 0,
            "pending_packets": 0,
            "lost_packets_by_reason": {"passed": 0, "unconfirmed": 0},
        }
        for direction in ("up", "down")
    }


def make_record() -> RoundRecord:
    site = Site("site-0", ("dsl",), 1 / INTERVAL_S)
    times = [index * INTERVAL_S for index in range(PACKET_COUNT)]
    flows = [
        FlowRecord(*ends, "100.64.0.2", Stream((PACKET_SIZE,), times[:], list(range(PACKET_COUNT)), times[:]))
        for ends in ((None, site), (site, None))
    ]
    bundles = [{site.name: make_bundle(count)} for count in (0, PACKET_COUNT)]
    return RoundRecord(parse_faults("drain:core-1:1@0"), 1, 2, flows, *bundles, [(9, 9.1)], Counter())


def drop_arrivals(record: RoundRecord, count: int) -> None:
    stream = record.flows[0].stream
    del stream.arrival_numbers[500:500 + count], stream.arrival_times[500:500 + count]


def set_arrival_numbers(record: RoundRecord, *numbers: int) -> None:
    record.flows[0].stream.arrival_numbers[: len(numbers)] = numbers


def add_to_counter(direction: str, key: str, count: int) -> Callable[[RoundRecord], None]:
    def change_counter(record: RoundRecord) -> None:
        counters = record.bundles_after["site-0"][direction]
        (counters if key in counters else counters["lost_packets_by_reason"])[key] += count

    return change_counter


MUTATIONS: dict[str, Callable[[RoundRecord], object]] = {
    "duplicate": lambda record: set_arrival_numbers(record, 0, 0),
    "reordered": lambda record: set_arrival_numbers(record, 1, 0),
    "lost_counted_as_delivered": lambda record: drop_arrivals(record, 1),
    "planned_loss": lambda record: drop_arrivals(record, 1),
    "stall": lambda record: drop_arrivals(record, 310),
    "healthy_status_in_stall": lambda record: drop_arrivals(record, 500),
    "counted_twice": add_to_counter("down", "unconfirmed", 1),
    "uncounted": add_to_counter("down", "delivered_packets", -1),
    "delivered_counted_as_lost": add_to_counter("up", "delivered_packets", -1),
    "counter_fell": add_to_counter("down", "queue_dropped_packets", -1),
    "still_pending": add_to_counter("down", "pending_packets", 1),
    "upstream_loss": add_to_counter("up", "passed", 1),
    "overbilled": add_to_counter("down", "delivered_bytes", 1),
    "underbilled": add_to_counter("up", "delivered_bytes", -1),
    "rate_plan": lambda record: setattr(record.flows[0].destination, "plan_kbps", 0.94 * PLAN_KBPS),
    "suspension_ignored": lambda record: record.flows[0].list_sites()[0].suspensions.append((3, 4)),
}
# The status type, the session time and the bytes of each record of one session.
SESSIONS = {
    "record_before_start": [("Interim-Update", 1, 10)],
    "session_ended": [("Start", 0, 0), ("Stop", 1, 10)],
    "accounting_fell": [("Start", 0, 0), ("Interim-Update", 1, 10), ("Interim-Update", 2, 9)],
}


def check_promise() -> tuple[bool, str]:
    errors = [f"false {violation.kind}" for violation in check_round(make_record())]
    for kind, mutate_record in MUTATIONS.items():
        mutate_record(record := make_record())
        errors += [f"missed {kind}"] * (kind not in dict(check_round(record)))
    for kind, rows in SESSIONS.items():
        keys = "type", "session_time", "up_bytes"
        records = [dict(zip(keys, row), name="site-0", session_id="1", down_bytes=0) for row in rows]
        errors += [f"missed {kind}"] * (list(dict(check_sessions([], records, 0))) != [kind])
    return compare_values([], errors)


run_test(check_promise)
