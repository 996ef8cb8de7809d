#!/usr/bin/python3 -B
"""The audit's checks must accept a correct record, and name each violation that is planted in it."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from fixture import audit_api_checks, audit_site_checks
from fixture.audit_api import Call
from fixture.audit_checks import Access, FlowRecord, RoundRecord, Violation, check_round, check_sessions
from fixture.audit_faults import parse_faults
from fixture.audit_group import Restriction, Site
from fixture.audit_site_checks import CapRecord, Sample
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


def add_restrictable_flow(record: RoundRecord, is_restricted: bool, arrival_count: int) -> None:
    """The first flow is then that of the portal."""
    portal_flow = record.flows[0]
    portal_flow.list_sites()[0].restrictions.append(Restriction(1, 1.1, is_restricted))
    times = portal_flow.stream.send_times
    stream = Stream((PACKET_SIZE,), times, list(range(arrival_count)), times[:arrival_count])
    record.flows.append(replace(portal_flow, stream=stream, access=Access.WHILE_UNRESTRICTED))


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
    "foreign_source_arrived": lambda record: setattr(record.flows[1], "access", Access.NEVER),
    "restriction_ignored": lambda record: add_restrictable_flow(record, True, 420),
    "restriction_stays": lambda record: add_restrictable_flow(record, False, 400),
}
# The status type, the session time and the bytes of each record of one session.
SESSIONS = {
    "record_before_start": [("Interim-Update", 1, 10)],
    "session_ended": [("Start", 0, 0), ("Stop", 1, 10)],
    "accounting_fell": [("Start", 0, 0), ("Interim-Update", 1, 10), ("Interim-Update", 2, 9)],
}


def make_call(index: int, method: str, number: int, labels: dict[str, str], **fields: object) -> Call:
    """Returns a success from `index` to half a second later, whose result has the label call=`number`."""
    labels = labels | {"call": str(number)}
    bindings = {"name": "farm", "id": 1, "address": "100.64.0.2", "ipv6_prefix": None, "removed": False}
    result = audit_api_checks.DEFAULT_SETTINGS | bindings | {"labels": labels} | fields
    body = {"labels": labels.copy()} if method in ("PUT", "PATCH") else None
    return Call(method, "/farm", body, start_time=index, end_time=index + 0.5, status=200, result=result)


class ManagementRecord:
    def __init__(self) -> None:
        self.round = make_record()
        self.account_calls = [
            make_call(1, "PUT", 1, {}),
            make_call(2, "PATCH", 2, {}),
            replace(make_call(3, "PUT", 2, {}), is_replay=True),
            make_call(4, "GET", 2, {}),
            make_call(5, "DELETE", 2, {}, removed=True, address=None),
            make_call(6, "PUT", 3, {}, id=2, address="100.64.0.3"),
        ]
        self.counter_calls = [make_call(count, "PATCH", 10 + count, {"count": str(count)}) for count in (1, 2)]
        self.counter_calls.append(make_call(3, "GET", 12, {"count": "2"}))
        self.revoked_call = Call("PATCH", "/farm", end_time=1, status=401)
        self.usage_rows = [[{"id": 1, "up_bytes": count, "down_bytes": count}] for count in (5, 6)]
        self.events = [{"details": f"labels=call={number} (was call=1)"} for number in (1, 2, 3)]
        self.followed_events = self.events.copy()
        self.cap = CapRecord("site-0", "off", 10_000_000, (8_000_000, 10_100_000), [8_000_000, 10_090_000])
        self.coa_sample = Sample(1, 101, 101)
        self.flood_count = PACKET_COUNT
        self.site_state = "online"
        self.outages: list[Any] = []

    def check_record(self) -> list[Violation]:
        usage_calls = [Call("GET", "", end_time=1, status=200, result={"usage": rows}) for rows in self.usage_rows]
        return [
            *audit_api_checks.check_accounts(self.account_calls, 0),
            *audit_api_checks.check_bindings(self.account_calls, 0),
            *audit_api_checks.check_counter(self.counter_calls, 0),
            *audit_api_checks.check_revocations([self.revoked_call], 0),
            *audit_api_checks.check_usage(usage_calls, 0),
            *audit_api_checks.check_events(self.account_calls, self.followed_events, self.events),
            *audit_site_checks.check_cap(self.round, self.cap),
            *audit_site_checks.check_coa(self.round, "site-0", [self.coa_sample]),
            *audit_site_checks.check_flood(self.round, "site-0", self.flood_count),
            *audit_site_checks.check_site_events(self.round, "site-0", self.site_state, self.outages),
        ]


def change_result(index: int, **fields: object) -> Callable[[ManagementRecord], None]:
    return lambda record: record.account_calls[index].result.update(fields)


def change_cap(**fields: Any) -> Callable[[ManagementRecord], None]:
    return lambda record: setattr(record, "cap", record.cap._replace(**fields))


def add_outage(end: str | None) -> Callable[[ManagementRecord], None]:
    return lambda record: record.outages.append({"interface": None, "start": "1970-01-01T00:00:03Z", "end": end})


MANAGEMENT_MUTATIONS: list[tuple[str, Callable[[ManagementRecord], object]]] = [
    ("change_differs", change_result(1, suspended=True)),
    ("change_differs", change_result(4, removed=False)),
    ("replay_changed", change_result(2, labels={"call": "1"})),
    ("read_differs", change_result(3, address="100.64.0.9")),
    ("read_differs", lambda record: setattr(record.account_calls[3], "status", 404)),
    ("unexpected_status", lambda record: setattr(record.account_calls[1], "status", 401)),
    ("id_reused", change_result(5, id=1, name="mill")),
    ("quarantine_ignored", change_result(5, address="100.64.0.2")),
    ("lost_update", lambda record: record.counter_calls[1].body["labels"].update(count="1")),
    ("stale_read", lambda record: record.counter_calls[2].result["labels"].update(count="1")),
    ("revoked_token_accepted", lambda record: setattr(record.revoked_call, "status", 200)),
    ("api_usage_fell", lambda record: record.usage_rows[1][0].update(down_bytes=4)),
    ("api_usage_fell", lambda record: record.usage_rows[1].clear()),
    ("feed_differs", lambda record: record.followed_events.pop(1)),
    ("audit_log_differs", lambda record: record.events.pop()),
    ("audit_log_differs", lambda record: record.events.append(record.events[0])),
    ("audit_log_differs", lambda record: setattr(record.account_calls[1], "status", 412)),
    ("cap_count_differs", change_cap(reported_bytes=[9_800_000])),
    ("cap_count_fell", change_cap(reported_bytes=[10_100_000, 10_090_000])),
    ("cap_exceeded", change_cap(quota_bytes=9_700_000)),
    ("coa_rate_differs", lambda record: setattr(record, "coa_sample", Sample(1, 101, 100))),
    ("flood_count_differs", lambda record: setattr(record, "flood_count", PACKET_COUNT - 1)),
    ("flood_count_differs", lambda record: setattr(record, "flood_count", PACKET_COUNT + 1)),
    ("site_not_online", lambda record: setattr(record, "site_state", "offline")),
    ("outage_stays_open", add_outage(None)),
    ("outage_without_stall", add_outage("1970-01-01T00:00:09Z")),
]


def check_promise() -> tuple[bool, str]:
    errors = [f"false {violation.kind}" for violation in check_round(make_record())]
    for kind, mutate_record in MUTATIONS.items():
        mutate_record(record := make_record())
        errors += [f"missed {kind}"] * (kind not in dict(check_round(record)))
    for kind, rows in SESSIONS.items():
        keys = "type", "session_time", "up_bytes"
        records = [dict(zip(keys, row), name="site-0", session_id="1", down_bytes=0) for row in rows]
        errors += [f"missed {kind}"] * (list(dict(check_sessions([], records, 0))) != [kind])
    errors += [f"false {violation.kind}" for violation in ManagementRecord().check_record()]
    for kind, mutate_management_record in MANAGEMENT_MUTATIONS:
        mutate_management_record(management_record := ManagementRecord())
        errors += [f"missed {kind}"] * (kind not in dict(management_record.check_record()))
    return compare_values([], errors)


run_test(check_promise)
