#!/usr/bin/python3 -B
"""Every program exits with status 2 for invalid input (INSTALL-4), also if its standard error is on a full disk.

Each program gets a configuration file that does not exist, and /dev/full as standard error. With --control standard
error is /dev/null.
"""

import resource
import subprocess

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test

PROGRAM_NAMES = (
    "stackbond-server",
    "stackbond-gateway",
    "stackbond-agent",
    "stackbond-ledger",
    "stackbond-radius",
    "stackbondctl",
)


def check_promise():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with open("/dev/null" if IS_CONTROL else "/dev/full", "w") as error_file:
        statuses = [
            subprocess.run(
                [PROGRAM_DIRECTORY / name, "--config", "/nonexistent/stackbond.toml"], stderr=error_file, timeout=10
            ).returncode
            for name in PROGRAM_NAMES
        ]
    return (
        set(statuses) == {2},
        f"expected exit status 2 from {len(PROGRAM_NAMES)} programs, got {statuses} (-6 is SIGABRT)",
    )


run_test(check_promise)
