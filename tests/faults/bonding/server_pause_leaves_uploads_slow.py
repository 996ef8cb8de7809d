#!/usr/bin/python3 -B
"""Service is normal again 5 s after all servers of 2,000 busy sites have paused for 2 s.

A site is stalled while it offers packets and none arrives for 200 ms more than its delay. The lab's checker also judges
the counters, the skips and the joins of 50 later sites. It needs five CPUs.
"""

import json
import statistics
from pathlib import Path

from fixture.lab import make_lab_command
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError, try_command

PAUSE_START_S, PAUSE_DURATION_S = 13, 2
# The router's 1 s without a route, the 3 s in which a bundle resumes, and a margin of 1 s.
RECOVERY_TIME_S = 5
MAX_STALLED_SITE_COUNT = 2
PAUSE_FAULT = f"""
[[faults]]
kind = "server_pause"
at_s = {PAUSE_START_S}
duration_s = {PAUSE_DURATION_S}
servers = [0, 1, 2]
"""


def run_scenario():
    """Returns the report. `--html` adds the key `timeline` to it."""
    scenario = (Path(__file__).parents[1] / "scenarios" / f"{Path(__file__).stem}.toml").read_text()
    scenario_path, report_path = WORK_DIRECTORY / "scenario.toml", WORK_DIRECTORY / "report.json"
    scenario_path.write_text(scenario if IS_CONTROL else scenario + PAUSE_FAULT)
    options = ["--report", report_path, "--html", WORK_DIRECTORY / "report.html"]
    result = try_command(make_lab_command(WORK_DIRECTORY / "state", "run", scenario_path, *options))
    if not report_path.exists():
        raise SetupError(f"stackbond-lab exited with {result.returncode} and wrote no report: {result.stderr}")
    return json.loads(report_path.read_text())


def check_promise():
    report = run_scenario()
    if report["invalid_reasons"]:
        raise SetupError(f"the run is invalid: {report['invalid_reasons']}")
    timeline = report["timeline"]
    start_s = PAUSE_START_S + PAUSE_DURATION_S + RECOVERY_TIME_S
    start_index, end_index = (round(time_s / timeline["interval_s"]) for time_s in (start_s, start_s + 5))
    stalled_counts = {
        direction: round(statistics.mean(timeline["series"][f"stalled_sites_{direction}"][start_index:end_index]), 1)
        for direction in ("up", "down")
    }
    errors = [f"{count} {kind}" for kind, count in report["violations"].items() if count]
    errors += report["failures"]
    return max(stalled_counts.values()) <= MAX_STALLED_SITE_COUNT and not errors, (
        f"expected a mean of at most {MAX_STALLED_SITE_COUNT} stalled sites and no error; "
        f"got {stalled_counts} and {errors}"
    )


run_test(check_promise)
