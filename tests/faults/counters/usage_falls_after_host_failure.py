#!/usr/bin/python3 -B
"""The usage of a bundle must include the upstream bytes that reached the core, also after a power failure.

Case 1 powers off the host that is both the owner and the holder. Case 2 powers off all three hosts for 2 s.
--control powers off nothing.
"""

import json
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, run_test
from fixture.system import wait_until

SITE_COUNT = 12


def check_promise():
    group = Deployment(SITE_COUNT)
    time.sleep(2)
    _, site_index = select_owner_and_holder(group)

    def read_up_counters():
        process = group.try_ctl("show", "bundle", f"site-{site_index}")
        return process.returncode == 0 and json.loads(process.stdout)["up"]

    flow = group.create_flow(site_index, "up", 1000)
    results = []
    for name, hosts in {"owner and holder": [group.get_owner_host(site_index)], "whole group": group.hosts}.items():
        start_bytes = read_up_counters()["delivered_bytes"]
        recorder = Recorder([flow])
        time.sleep(3.3)
        recorder.stop_sending()
        time.sleep(0.02)
        shown_bytes = read_up_counters()["delivered_bytes"] - start_bytes
        if not IS_CONTROL:
            group.power_off_hosts(*hosts)
            time.sleep(2)
            group.power_on_hosts(*hosts)
        group.wait_for_standbys(60)
        (stream,) = recorder.finish_recording(10)
        later_bytes = wait_until("a gateway answers", read_up_counters, 30)["delivered_bytes"] - start_bytes
        print(
            f"{name}: received_bytes={stream.sum_received_bytes()} shown_before={shown_bytes} shown_after={later_bytes}"
        )
        results.append((name, stream.sum_received_bytes() - later_bytes))
    got = ", ".join(f"{byte_count} ({name})" for name, byte_count in results)
    return (
        not any(byte_count > 0 for _, byte_count in results),
        f"expected 0 delivered bytes missing in the usage; got {got}",
    )


run_test(check_promise)
