#!/usr/bin/python3 -B
"""`status` and a newly started `web` report a ledger without a quorum, and `status` still counts the processes.

Two of three ledger members are paused. --control pauses none.
"""

import json
import os
import signal
import subprocess

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import poll_until


def check_reports():
    with Lab() as lab:
        for member in [] if IS_CONTROL else lab.list_ledger_members()[:2]:
            os.kill(member["pid"], signal.SIGSTOP)
        lab.run_in_namespace(lab.management_namespace, "ip", "link", "set", "lo", "up")
        lab.start_process(
            lab.make_ctl_command("--timeout", 3, "web"), lab.management_namespace, stderr=subprocess.DEVNULL
        )
        result = lab.try_ctl("--json", "--timeout", 3, "status")
        status = json.loads(result.stdout or "{}")
        metrics = poll_until(
            lambda: lab.run_in_namespace(lab.management_namespace, "curl", "-sf", "127.0.0.1:4706/metrics").stdout,
            15,
        )
        has_problem = any(problem["code"] == "ledger_unavailable" for problem in status.get("problems", []))
        return compare_values(
            {"exit status": int(not IS_CONTROL), "servers": 3, "status": not IS_CONTROL, "web": not IS_CONTROL},
            {
                "exit status": result.returncode,
                "servers": status.get("servers", {}).get("total"),
                "status": has_problem,
                "web": "ledger_unavailable" in metrics if metrics else "no answer",
            },
        )


run_test(check_reports)
