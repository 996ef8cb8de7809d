#!/usr/bin/python3 -B
"""MON-4, COUNT-1: `show bundle` has the counters after a slow handover, and does not call its gateway silent.

The standby's host loses the ledger's client port as the handover begins, so the holder resumes after about 2 s.
`show bundle` runs repeatedly meanwhile. --control leaves the port reachable.
"""

import contextlib
import signal
import time

from fixture.ledger_filter import filter_ledger_port
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.single_shard import SingleShardGroup
from fixture.system import SetupError


def check_promise():
    group = SingleShardGroup()
    log_path = group.directory / f"{group.holder_host}-gateway.log"
    with contextlib.ExitStack() as faults, open(log_path) as log:
        log.read()
        # The holder waits up to 500 ms for this server's trunk, which leaves time to install the filter.
        group.signal_service(group.idle_host, "server", signal.SIGSTOP)
        group.signal_service(group.holder_host, "gateway", signal.SIGTERM)
        deadline = time.monotonic() + 3
        while "handing over a shard" not in log.read():
            if time.monotonic() > deadline:
                raise SetupError("the holder started no handover within 3 s")
            time.sleep(0.001)
        faults.enter_context(filter_ledger_port(group.standby_host, "accept" if IS_CONTROL else "drop"))
        group.signal_service(group.idle_host, "server", signal.SIGCONT)
        diagnoses = []
        while time.monotonic() < deadline:
            if (bundle := group.read_bundle(0))["down"] is None:
                diagnoses.append(bundle["diagnosis"][0]["message"])
        time.sleep(1)
        if not IS_CONTROL and "aborted handover" not in log.read():
            raise SetupError("the handover ended before the filter was installed")
    return not diagnoses, format_result("counters in every answer", f"{len(diagnoses)} answers without: {diagnoses}")


run_test(check_promise)
