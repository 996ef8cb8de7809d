"""Checks the record of one case against docs/guarantees.md."""

from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise

from audit_excuses import find_outages, find_stall_excuses, list_observed_hosts, measure_longest_part
from audit_lab import Json

# The documented 0.6 s in which the core sends to a failed gateway, plus 0.5 s if the owner fails too.
MAX_UNCOUNTED_INTERVAL_S = 1.1
# The documented resolution of a listed outage.
PROBE_INTERVAL_S = 0.025
# The longest gaps of a stream. In a case of 26 s, each of the others is below any limit.
MAX_EXAMINED_GAP_COUNT = 100
Violation = tuple[str, str]


def get_increase(site: Json, *keys: str) -> int:
    """Returns by how much the counter at the path `keys` of `show bundle` rose during the case."""
    values = []
    for value in (site["before"], site["after"]):
        for key in keys:
            value = value.get(key, 0)
        values.append(int(value))
    return values[1] - values[0]


def measure_stream(record: Json, site: Json, direction: str) -> Json:
    stream = site["streams"][direction]
    times: list[float] = [stream["send_times"][0], *stream["arrival_times"], stream["send_times"][-1]]
    gaps = sorted(pairwise(times), key=lambda gap: gap[0] - gap[1])[:MAX_EXAMINED_GAP_COUNT]
    stall_s = max(measure_longest_part(gap, find_stall_excuses(record, site, gap)) for gap in gaps)
    received_count = len(set(stream["arrival_numbers"]))
    return {"sent": len(stream["send_times"]),
            "received": received_count,
            "missing": len(stream["send_times"]) - received_count,
            "delivered": get_increase(site, direction, "delivered_packets"),
            "lost": get_increase(site, direction, "lost_packets"),
            "unconfirmed": get_increase(site, direction, "lost_packets_by_reason", "unconfirmed"),
            "queue_dropped": get_increase(site, direction, "queue_dropped_packets"),
            "kernel_dropped": get_increase(site, "device_drop_count" if direction == "up"
                                           else "shard_unattributed_packets"),
            "stall_s": round(stall_s, 3)}


def count_missing_in_listed_outages(site: Json) -> int:
    """Returns how many missing downstream packets were sent during one of the bundle's `gateway_outages`."""
    stream = site["streams"]["down"]
    outages = [(datetime.fromisoformat(outage["start"]).timestamp() if outage["start"] else 0,
                datetime.fromisoformat(outage["end"]).timestamp() if outage["end"] else float("inf"))
               for outage in site["after"]["gateway_outages"]]
    received_numbers = set(stream["arrival_numbers"])
    return sum(any(start - PROBE_INTERVAL_S <= time <= end + PROBE_INTERVAL_S for start, end in outages)
               for number, time in enumerate(stream["send_times"]) if number not in received_numbers)


def check_stream(stream: Json) -> Iterator[Violation]:
    numbers = stream["arrival_numbers"]
    if duplicate_count := len(numbers) - len(set(numbers)):
        yield "duplicate", f"{duplicate_count} packets"
    if inversions := [pair for pair in pairwise(numbers) if pair[1] < pair[0]]:
        yield "order", f"{len(inversions)} inversions, the first {inversions[0]}"
    for kind, key in (("payload", "corrupt_count"), ("address", "wrong_source_count"),
                      ("send_error", "send_error_count"), ("invalid_record", "socket_drop_count")):
        if stream[key]:
            yield kind, f"{key} is {stream[key]}"


def check_counters(record: Json, site: Json, direction: str) -> Iterator[Violation]:
    figures = measure_stream(record, site, direction)
    uncounted = figures["missing"] - figures["lost"] - figures["queue_dropped"]
    max_uncounted = figures["kernel_dropped"]
    if direction == "down" and record["has_gateway_fault"]:
        # What the core sends into a dead link reaches no host either.
        dead_link_count = sum(f"gateway-{fault.get('gateway')}" == site["before"]["gateway"]
                              and fault.get("peers") == "core" for fault in record["faults"])
        if failover_count := get_increase(site, "gateway_failovers") + dead_link_count:
            outages = find_outages(record, set(list_observed_hosts(site, "gateway")))
            interval_s = failover_count * MAX_UNCOUNTED_INTERVAL_S + sum(end - start for start, end in outages)
            max_uncounted += interval_s * site["rates"]["down"]
    conditions = {
        "uncounted_loss": uncounted > max_uncounted,
        "unlisted_loss": uncounted > figures["kernel_dropped"] + count_missing_in_listed_outages(site),
        "overcounted_loss": -uncounted > figures["unconfirmed"],
        "unconfirmed": figures["unconfirmed"] > 0 and not record["has_gateway_fault"],
        "delivered_counter": not 0 <= figures["received"] - figures["delivered"] <= max(figures["unconfirmed"], 0),
        "upstream_loss": direction == "up" and figures["lost"] > figures["unconfirmed"],
        "planned_loss": record["is_planned"] and figures["lost"] > 0,
        "resume_time": figures["stall_s"] > record["stall_limit_s"]}
    yield from ((kind, str(figures)) for kind, is_violated in conditions.items() if is_violated)


def check_ownership(site: Json) -> Iterator[Violation]:
    samples = [site["before"], *site["samples"], site["after"]]
    for source, epochs in (("ledger", [sample["epoch"] for sample in samples]), ("capture", site["captured_epochs"])):
        if epochs != sorted(epochs):
            yield "epoch_order", f"epochs in the {source}: {epochs}"
    terms = {(sample["epoch"], sample["owner"]) for sample in samples if sample["owner"]}
    if len(terms) != len(dict(terms)):
        yield "single_owner", f"epochs and owners: {sorted(terms)}"
    if (addresses := {sample["address"] for sample in samples}) != {site["address"]}:
        yield "address", f"addresses {addresses}, expected {site['address']}"
    if get_increase(site, "sequence_errors") or site["after"]["down"]["pending_packets"]:
        yield "unsettled", "sequence_errors rose, or pending_packets is above 0 after the drain"


def check_record(record: Json) -> Iterator[Violation]:
    for name, site in record["sites"].items():
        if site["before"]["up"] is None or site["after"]["up"] is None:
            yield "no_counters", f"{name}: no gateway answered"
            continue
        yield from ((kind, f"{name}: {text}") for kind, text in check_ownership(site))
        for direction, stream in site["streams"].items():
            for kind, text in (*check_stream(stream), *check_counters(record, site, direction)):
                yield kind, f"{name} {direction}: {text}"


def summarize_record(record: Json) -> Json:
    sites = [site for site in record["sites"].values() if site["before"]["up"] and site["after"]["up"]]
    summary: Json = {"new_epochs": sum(get_increase(site, "epoch") for site in sites),
                     "send_lag_s": round(max(stream["max_send_lag_s"] for site in record["sites"].values()
                                             for stream in site["streams"].values()), 3)}
    for direction in ("up", "down"):
        rows = [measure_stream(record, site, direction) for site in sites]
        summary[direction] = {key: sum(row[key] for row in rows) for key in
                              ("sent", "missing", "lost", "unconfirmed", "queue_dropped", "kernel_dropped")}
        summary[direction]["stall_s"] = max((row["stall_s"] for row in rows), default=None)
    return summary
