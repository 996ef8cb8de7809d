#!/usr/bin/python3 -B
"""The counters stay exact, and no upstream packet is skipped, while both gateways get so little CPU time that their
leases end during their writes. The stalls of that time are not judged.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.lab import make_lab_command
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import SetupError, wait_until

START_S, DURATION_S = 4, 6
# A stop uses up most of a lease. Its backlog takes longer to write than the gateways then run.
RUN_TIME_S, STOP_TIME_S = 0.015, 0.36
TIME_LIMIT_KINDS = ("join_time", "resume_time", "silent_refusal")


def starve_processes(process_ids: list[int]) -> None:
    end_time = time.monotonic() + DURATION_S
    while time.monotonic() < end_time:
        for signal_number, duration_s in (signal.SIGSTOP, STOP_TIME_S), (signal.SIGCONT, RUN_TIME_S):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(duration_s)


def check_promise() -> tuple[bool, str]:
    scenario_path = Path(__file__).parents[1] / "scenarios" / f"{Path(__file__).stem}.toml"
    report_path, log_path = WORK_DIRECTORY / "report.json", WORK_DIRECTORY / "lab.log"
    command = make_lab_command(WORK_DIRECTORY / "state", "run", scenario_path, "--report", report_path)
    with log_path.open("w") as log:
        lab = subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)
    wait_until("the start of the run", lambda: "running with workers" in log_path.read_text())
    time.sleep(START_S)
    children = [word for path in Path(f"/proc/{lab.pid}/task").glob("*/children") for word in path.read_text().split()]
    gateway_ids = [int(child) for child in children if Path(f"/proc/{child}/exe").resolve().name == "stackbond-gateway"]
    if len(gateway_ids) != 2:
        raise SetupError(f"found {len(gateway_ids)} gateway processes instead of 2")
    if not IS_CONTROL:
        starve_processes(gateway_ids)
    lab.wait()
    report = json.loads(report_path.read_text())
    errors = {kind: count for kind, count in report["violations"].items() if count and kind not in TIME_LIMIT_KINDS}
    if lost_count := report["traffic"]["up"]["lost_packets"]:
        errors["lost_upstream_packets"] = lost_count
    return not errors and not report["failures"], format_result("no error", (errors, report["failures"]))


run_test(check_promise)
