#!/usr/bin/python3 -B
"""No figure of `subscriber usage` may fall when the host that is a bundle's owner and holder loses its link for 3 s.

The script stops at the first decrease. --control applies no fault.
"""

import json
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import SetupError

SITE_COUNT = 9
ROUND_COUNT = 3
KEYS = ("down_bytes", "up_bytes", "down_packets", "up_packets")

Usage = dict[str, dict[str, int]]


def read_reports(group: Deployment, duration_s: float) -> list[Usage]:
    reports, end_time = [], time.monotonic() + duration_s
    while time.monotonic() < end_time:
        process = group.try_ctl("subscriber", "usage")
        if process.returncode == 0:
            reports.append({row["name"]: row for row in json.loads(process.stdout)["usage"]})
    return reports


def list_decreases(reports: list[Usage]) -> list[str]:
    return [
        f"{name}: {key} fell from {earlier[name][key]} to {later[name][key]}"
        for earlier, later in zip(reports, reports[1:])
        for name in earlier
        for key in KEYS
        if later[name][key] < earlier[name][key]
    ]


def check_promise() -> tuple[bool, str]:
    group = Deployment(SITE_COUNT)
    flows = [group.create_flow(index, direction, 100) for index in range(SITE_COUNT) for direction in ("up", "down")]
    decreases: list[str] = []
    for _ in range(ROUND_COUNT):
        group.wait_for_standbys()
        host, _ = select_owner_and_holder(group)
        recorder = Recorder(flows)
        reports = read_reports(group, 1)
        if not IS_CONTROL:
            group.run_in_namespace("switch", f"ip link set {host} down")
        later_reports = read_reports(group, 3)
        group.run_in_namespace("switch", f"ip link set {host} up")
        later_reports += read_reports(group, 3)
        recorder.finish_recording(0)
        if not reports or not later_reports:
            raise SetupError("`subscriber usage` gave no report before the fault, or none after it")
        print(f"{host}: {len(reports)} reports before the fault and {len(later_reports)} after it")
        if decreases := list_decreases(reports + later_reports):
            break
    print(*decreases, sep="\n")
    return not decreases, format_result("0 figures that fall", len(decreases))


run_test(check_promise)
