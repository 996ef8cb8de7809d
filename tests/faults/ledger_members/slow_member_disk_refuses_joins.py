#!/usr/bin/python3 -B
"""Joins are accepted within 1 s, without a refusal, while one follower of the ledger has a slow disk.

300 sites dial within 12 s. Meanwhile each fsync of that follower takes 300 ms, except with --control. A server that
uses the follower needs about 200 ms to leave it, and refuses the joins that wait meanwhile.
"""

import json
import subprocess
from pathlib import Path

from fixture.lab import UNUSED_TRAFFIC, make_lab_command
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, format_result, run_test, select_limit
from fixture.slow_disk import delay_fsync
from fixture.system import run_command, try_command, wait_until

SCENARIO = """seed = 1
duration_s = 16
warmup_s = 1
servers = { count = 4, max_bundles = 400 }
groups.rural = { count = 300, channels = ["dsl", "dsl"], dial_window_s = 12 }
[profiles]
dsl = { down_mbps = 25, up_mbps = 5, delay_ms = 10, jitter_ms = 0, loss_percent = 0, queue_ms = 60, mtu_bytes = 1500 }
"""
MAX_REFUSAL_COUNT = select_limit(promised=0, known_issue=50)
MAX_ACCEPTANCE_MS = 1000


def find_etcd_process(endpoint: str) -> int:
    flag = f"--listen-client-urls=http://{endpoint}"
    return next(int(path.parent.name) for path in Path("/proc").glob("[0-9]*/cmdline") if flag in path.read_text())


def check_promise() -> tuple[bool, str]:
    directory, scenario_path, report_path = (WORK_DIRECTORY / name for name in ("lab", "scenario.toml", "report.json"))
    scenario_path.write_text(SCENARIO + UNUSED_TRAFFIC)
    command = make_lab_command(directory, "run", scenario_path, "--report", report_path)
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    ctl_command = f"{PROGRAM_DIRECTORY}/stackbondctl --config {directory}/ctl.toml"
    wait_until("a site has joined", lambda: " active " in try_command(f"{ctl_command} show bundles").stdout, 60, 0.3)
    members = json.loads(run_command(f"{ctl_command} --json ledger status"))["members"]
    process_id = find_etcd_process(next(member["endpoint"] for member in members if member["role"] == "follower"))
    delay_fsync([process_id], 1e-6 if IS_CONTROL else 0.3)
    lab.wait(60)
    report = json.loads(report_path.read_text())
    actual = {key: report[key] for key in ("joins", "acceptance_ms", "eviction_count")}
    holds = report["joins"]["refused"] <= MAX_REFUSAL_COUNT and report["acceptance_ms"]["max"] < MAX_ACCEPTANCE_MS
    return holds, format_result(f"at most {MAX_REFUSAL_COUNT} refusals, and {MAX_ACCEPTANCE_MS} ms per join", actual)


run_test(check_promise)
