#!/usr/bin/python3 -B
"""A new pool leaves the existing subscribers in service (BRIEF-9, ORDER-8), or is refused.

`pool add` gets a prefix that contains the gateways' addresses and no ledger member's. The script then kills both
gateways and starts them again. With --control the pool is 10.1.1.0/24.
"""

import os
import signal
import subprocess
import time

from fixture.input_lab import Lab, measure_stall_ms, start_streams
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test
from fixture.system import is_running, wait_until

OBSERVATION_S = 15
MAX_STALL_MS = 1000
RESTART_ALLOWANCE_S = 10


def check_promise():
    with Lab(server_count=3, site_count=3) as lab:
        streams = start_streams(lab, range(3))
        start_time = time.monotonic()
        result = lab.run_ctl("pool", "add", "10.1.1.0/24" if IS_CONTROL else "10.0.1.0/24")
        print(f"pool add: exit status {result.returncode} {result.stderr.strip()}")
        stall_ms = measure_stall_ms(streams, start_time, OBSERVATION_S)
        for gateway in lab.topology["gateways"]:
            os.kill(gateway["pid"], signal.SIGKILL)
            wait_until(f"{gateway['name']} still runs", lambda: not is_running(gateway["pid"]), 5)
            time.sleep(0.5)
            lab.start_process(
                [PROGRAM_DIRECTORY / "stackbond-gateway", "--config", lab.state_directory / f"{gateway['name']}.toml"],
                gateway["namespace"],
                stderr=subprocess.DEVNULL,
            )
        restart_stall_ms = measure_stall_ms(streams, time.monotonic() + RESTART_ALLOWANCE_S, OBSERVATION_S)
        print(lab.run_ctl("status").stdout)
        return (
            max(stall_ms, restart_stall_ms) <= MAX_STALL_MS,
            f"expected the existing subscribers to stall for at most {MAX_STALL_MS} ms, got {stall_ms} ms of "
            f"{OBSERVATION_S} s after `pool add` and {restart_stall_ms} ms of {OBSERVATION_S} s after a restart of "
            "the gateways",
        )


run_test(check_promise)
