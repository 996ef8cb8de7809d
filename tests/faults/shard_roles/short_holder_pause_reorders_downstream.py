#!/usr/bin/python3 -B
"""ORDER-3: each downstream flow must keep its order when a paused holder resumes while its standby takes over.

One host is a bundle's owner and holder. It cannot reach the ledger's client port for 1.5 s, during which its gateway
is paused for about the duration of its lease. The ledger keeps its quorum. --control leaves the port reachable.
"""

import signal
import time

from fixture.ledger_filter import filter_ledger_port, select_owner_and_holder
from fixture.many_shards import ManyShardDeployment
from fixture.recorded_group import Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import wait_until

PAUSES_S = (0.47, 0.48, 0.46, 0.49, 0.47, 0.50)


def check_promise():
    # With more routes, the resumed gateway restores them later.
    group = ManyShardDeployment(12)
    host, _ = select_owner_and_holder(group)
    site_indexes = [index for index in range(len(group.sites)) if group.get_holder_host(index) == host]
    flows = [group.create_flow(index, "down", 400, (200,)) for index in site_indexes]
    for pause_s in PAUSES_S:
        wait_until(f"{host} is the holder", lambda: all(group.get_holder_host(index) == host for index in site_indexes))
        group.wait_for_standbys()
        recorder = Recorder(flows)
        time.sleep(1)
        with filter_ledger_port(host, "accept" if IS_CONTROL else "drop"):
            group.signal_service(host, "gateway", signal.SIGSTOP)
            time.sleep(pause_s)
            resume_time = time.time()
            group.signal_service(host, "gateway", signal.SIGCONT)
            time.sleep(1)
        for index, stream in zip(site_indexes, recorder.finish_recording(1)):
            for newer, older in zip(stream.arrival_numbers, stream.arrival_numbers[1:]):
                if older < newer:
                    older_s, newer_s = (stream.send_times[number] - resume_time for number in (older, newer))
                    return False, format_result(
                        "rising packet numbers in each flow",
                        f"{older} after {newer}, sent {older_s:+.3f} s and {newer_s:+.3f} s from the end of a pause of "
                        f"{pause_s} s on {host}, with the owner {group.get_owner_host(index)}",
                    )
    return True, "every flow kept its order"


run_test(check_promise)
