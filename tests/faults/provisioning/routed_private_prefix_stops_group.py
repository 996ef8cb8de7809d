#!/usr/bin/python3 -B
"""A new routed prefix interrupts nothing (SUB-6, BRIEF-9), or is refused.

`subscriber set --routed-prefixes` gives one subscriber a prefix that contains the group's private network. The script
then removes the prefix again. With --control the prefix is 192.168.0.0/24.
"""

import time

from fixture.input_lab import Lab, measure_stall_ms, start_streams
from fixture.runner import IS_CONTROL, run_test

PRIVATE_PREFIX = "10.0.0.0/16"
OBSERVATION_S = 15
MAX_STALL_MS = 1000


def check_promise():
    with Lab(server_count=3, site_count=4) as lab:
        streams = start_streams(lab, (1, 2, 3))
        stalls_ms = []
        for prefix in ("192.168.0.0/24" if IS_CONTROL else PRIVATE_PREFIX, "none"):
            start_time = time.monotonic()
            result = lab.run_ctl("subscriber", "set", "site-0", "--routed-prefixes", prefix)
            print(f"--routed-prefixes {prefix}: exit status {result.returncode} {result.stderr.strip()}")
            stalls_ms.append(measure_stall_ms(streams, start_time, OBSERVATION_S))
        print(lab.run_ctl("status").stdout)
        return (
            max(stalls_ms) <= MAX_STALL_MS,
            f"expected the other subscribers to stall for at most {MAX_STALL_MS} ms, got {stalls_ms[0]} ms of "
            f"{OBSERVATION_S} s with the prefix and {stalls_ms[1]} ms of {OBSERVATION_S} s after its removal",
        )


run_test(check_promise)
