#!/usr/bin/python3 -B
"""MON-11: `capture` has the bundle's packets, also after a handover of its shard.

The holder is drained 1 s after the start of a capture of 6 s. --control drains nothing.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from fixture.recorded_group import Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.single_shard import SingleShardGroup

DURATION_S = 6
PACKET_RATE = 50
# The packets of the handover itself may be missing if a warning says so.
MIN_PACKET_COUNT = (DURATION_S - 0.5) * PACKET_RATE


def check_promise():
    group = SingleShardGroup()
    recorder = Recorder([group.create_flow(0, "up", PACKET_RATE, (200,))])
    time.sleep(0.5)
    with ThreadPoolExecutor() as executor:
        output_path = group.directory / "site.pcapng"
        capture = executor.submit(group.try_ctl, "capture", "site-0", "--output", output_path, "--duration", DURATION_S)
        time.sleep(1)
        if not IS_CONTROL:
            group.run_ctl("drain", f"{group.holder_host}-gateway")
        result = capture.result()
    recorder.finish_recording(settle_s=0)
    result.check_returncode()
    packet_count = json.loads(result.stdout)["packets"]
    is_warning_correct = ("has moved" in result.stderr) != IS_CONTROL
    return packet_count >= MIN_PACKET_COUNT and is_warning_correct, format_result(
        f"at least {MIN_PACKET_COUNT:.0f} packets, and a warning of a move", f"{packet_count}, and {result.stderr!r}"
    )


run_test(check_promise)
