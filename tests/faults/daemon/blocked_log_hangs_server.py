#!/usr/bin/python3 -B
"""A log reader that stops reading does not hang a server (TIME-1, MON-8).

The standard error of each server is a pipe. The pipes fill up, as when journald or a log forwarder stops reading. Then
one channel of each site is cut for 2 s, after which it returns from a new source port, which its owner logs. With
--control the pipes have room.
"""

import contextlib
import os
import subprocess
import time

from fixture.input_lab import Lab, measure_stall_ms, start_streams
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test
from fixture.system import SetupError

OBSERVATION_S = 10
JOIN_TIMEOUT_S = 5


def fill_pipe(descriptor):
    with contextlib.suppress(BlockingIOError):
        for _ in range(2**20):
            os.write(descriptor, b"\n")


def check_promise():
    with Lab(server_count=3, site_count=7) as lab:
        pipes = []
        for server in lab.topology["servers"]:
            path = lab.state_directory / f"{server['name']}.log"
            path.unlink()
            os.mkfifo(path)
            pipes.append(os.open(path, os.O_RDWR | os.O_NONBLOCK))
        fault_path = lab.directory / "restart.toml"
        fault_path.write_text('[[faults]]\nkind = "rolling_restart"\nat_s = 0\nservers = [0, 1, 2]\n')
        if (
            subprocess.run(
                [PROGRAM_DIRECTORY / "stackbond-lab", "fault", "--state-directory", lab.state_directory, fault_path],
                timeout=120,
            ).returncode
            != 0
        ):
            raise SetupError("the rolling restart failed")
        lab.run_ctl("rebalance")
        time.sleep(2)
        streams = start_streams(lab, range(6))
        start_time = time.monotonic()
        for descriptor in pipes:
            if not IS_CONTROL:
                fill_pipe(descriptor)
        for state in ("down", "up"):
            for site in lab.topology["sites"]:
                rule = "add table ip cut { chain output { type filter hook output priority 0; oifname wan0 drop; }; }"
                subprocess.run(
                    [
                        "ip",
                        "netns",
                        "exec",
                        site["namespace"],
                        "nft",
                        rule if state == "down" else "delete table ip cut",
                    ],
                    check=True,
                )
            time.sleep(2)
        stall_ms = measure_stall_ms(streams, start_time, OBSERVATION_S)
        statuses = [lab.request_status(index, "/healthz") for index in range(3)]
        is_joined = lab.create_scripted_site(6).try_join(JOIN_TIMEOUT_S)
        print(lab.run_ctl("status").stdout + f"longest stall of an established site: {stall_ms} ms")
        for server in lab.topology["servers"]:
            (lab.state_directory / f"{server['name']}.log").unlink()
        return (
            is_joined and statuses == [200] * 3,
            f"expected an accepted join and 200 from each /healthz, got "
            f"{'an accepted join' if is_joined else f'no accepted join in {JOIN_TIMEOUT_S} s'} and {statuses}",
        )


run_test(check_promise)
