#!/usr/bin/env python3
"""Shows that the audit's checker can fail: plants one defect at a time in a record of the case `no_fault`."""

import argparse
import json
import sys
from collections.abc import Callable
from pathlib import Path

from audit_checker import check_record
from audit_lab import Json


def remove_arrival(site: Json, direction: str) -> None:
    for key in ("arrival_numbers", "arrival_times"):
        del site["streams"][direction][key][100]


def swap_arrivals(site: Json) -> None:
    numbers = site["streams"]["up"]["arrival_numbers"]
    numbers[100], numbers[101] = numbers[101], numbers[100]


def delay_arrivals(site: Json) -> None:
    times = site["streams"]["down"]["arrival_times"]
    times[100:] = [arrival_time + 3.01 for arrival_time in times[100:]]


def increment_counter(site: Json, direction: str, key: str) -> None:
    site["after"][direction][key] += 1


MUTATIONS: list[tuple[str, Callable[[Json], object]]] = [
    ("order", swap_arrivals),
    ("duplicate", lambda site: site["streams"]["up"]["arrival_numbers"].insert(0, 0)),
    ("payload", lambda site: site["streams"]["down"].update(corrupt_count=1)),
    ("address", lambda site: site["streams"]["up"].update(wrong_source_count=1)),
    ("address", lambda site: site["after"].update(address="100.64.0.99")),
    ("epoch_order", lambda site: site["samples"][1].update(epoch=site["before"]["epoch"] + 1)),
    ("epoch_order", lambda site: site.update(captured_epochs=[1, 2, 1])),
    ("single_owner", lambda site: site["samples"][1].update(owner="server-99")),
    ("uncounted_loss", lambda site: remove_arrival(site, "up")),
    ("uncounted_loss", lambda site: remove_arrival(site, "down")),
    ("unlisted_loss", lambda site: remove_arrival(site, "down")),
    ("overcounted_loss", lambda site: increment_counter(site, "down", "queue_dropped_packets")),
    ("delivered_counter", lambda site: increment_counter(site, "up", "delivered_packets")),
    ("upstream_loss", lambda site: increment_counter(site, "up", "lost_packets")),
    ("planned_loss", lambda site: increment_counter(site, "down", "lost_packets")),
    ("unconfirmed", lambda site: site["after"]["up"]["lost_packets_by_reason"].update(unconfirmed=1)),
    ("unsettled", lambda site: increment_counter(site, "down", "pending_packets")),
    ("resume_time", delay_arrivals),
]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    text = parser.parse_args().record.read_text()
    if any(check_record(json.loads(text))):
        parser.error("the record has a violation before any mutation")
    missed_count = 0
    for expected_kind, mutate_site in MUTATIONS:
        record = json.loads(text)
        mutate_site(record["sites"]["site-0"])
        is_detected = expected_kind in dict(check_record(record))
        missed_count += not is_detected
        print(f"{expected_kind}: {'detected' if is_detected else 'MISSED'}")
    # A ledger outage excuses nothing for a site that keeps its owner.
    record = json.loads(text)
    delay_arrivals(record["sites"]["site-0"])
    record["faults"] = [{"kind": "ledger_stop", "at_s": 0, "duration_s": 1e10}]
    is_detected = "resume_time" in dict(check_record(record))
    print(f"resume_time without a ledger: {'detected' if is_detected else 'MISSED'}")
    return int(missed_count > 0 or not is_detected)


if __name__ == "__main__":
    sys.exit(main())
