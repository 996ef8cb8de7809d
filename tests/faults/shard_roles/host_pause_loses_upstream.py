#!/usr/bin/python3 -B
"""ORDER-6: a pause of a bundle's owner and holder must lose only the upstream packets in flight at its start.

All processes of a host that has both roles pause for longer than the lease. --control pauses only its gateway.
"""

import signal
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.many_shards import ManyShardDeployment
from fixture.recorded_group import Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import wait_until

PAUSES_S = (0.55, 0.6, 0.7, 0.8)
SITE_COUNT = 12
PACKET_RATE = 200
# An owner stops sending to a silent gateway after 25 ms.
MAX_MISSING_COUNT = int(0.06 * PACKET_RATE)


def check_promise():
    group = ManyShardDeployment(SITE_COUNT)
    flows = [group.create_flow(index, "up", PACKET_RATE, (200,)) for index in range(SITE_COUNT)]
    missing_counts, misordered_count = [], 0
    for pause_s in PAUSES_S:
        wait_until("`status` reports no problem", lambda: group.try_ctl("status").returncode == 0)
        host, _ = select_owner_and_holder(group)
        services = ["gateway"] if IS_CONTROL else group.list_services(host)
        recorder = Recorder(flows)
        time.sleep(0.5)
        for signal_number, delay_s in ((signal.SIGSTOP, pause_s), (signal.SIGCONT, 3)):
            for service in services:
                group.signal_service(host, service, signal_number)
            time.sleep(delay_s)
        streams = recorder.finish_recording()
        missing_counts.append(max(len(stream.list_missing_numbers()) for stream in streams))
        misordered_count += sum(stream.count_duplicates() + stream.count_reordered() for stream in streams)
    return max(missing_counts) <= MAX_MISSING_COUNT and misordered_count == 0, format_result(
        f"at most {MAX_MISSING_COUNT} missing packets per flow, and none duplicated or reordered",
        f"{missing_counts} after pauses of {PAUSES_S} s, and {misordered_count}",
    )


run_test(check_promise)
