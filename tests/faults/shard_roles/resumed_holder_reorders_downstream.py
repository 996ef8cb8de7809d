#!/usr/bin/python3 -B
"""ORDER-3: each downstream flow must keep its order when a paused holder resumes after the takeover.

One host is a bundle's owner and holder. It cannot reach the ledger's client port for 1.6 s, during which its gateway
is paused for 0.8 s. The ledger keeps its quorum. --control leaves the port reachable.
"""

import signal
import time

from fixture.ledger_filter import filter_ledger_port, select_owner_and_holder
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test

ROUND_COUNT = 4
# With more routes, the resumed gateway announces its former ones for longer.
SHARD_COUNT = 128


class ManyShardDeployment(Deployment):
    def run_ctl(self, *arguments):
        return super().run_ctl(*arguments, *(("--shards", SHARD_COUNT) if arguments[0] == "pool" else ()))


def check_promise():
    group = ManyShardDeployment(12, settings='server_settings = "workers = 1"\ngateway_settings = "threads = 1"')
    for _ in range(ROUND_COUNT):
        time.sleep(3)
        group.wait_for_standbys()
        host, site_index = select_owner_and_holder(group)
        # While two gateways announce a prefix, the routers select one for each flow.
        recorder = Recorder([group.create_flow(site_index, "down", 400, (200,)) for _ in range(8)])
        with filter_ledger_port(host, "accept" if IS_CONTROL else "drop"):
            time.sleep(0.3)
            group.signal_service(host, "gateway", signal.SIGSTOP)
            time.sleep(0.8)
            resume_time = time.time()
            group.signal_service(host, "gateway", signal.SIGCONT)
            time.sleep(0.5)
        time.sleep(2)
        for stream in recorder.finish_recording(1):
            for newer, older in zip(stream.arrival_numbers, stream.arrival_numbers[1:]):
                if older < newer:
                    older_s, newer_s = (stream.send_times[number] - resume_time for number in (older, newer))
                    return False, format_result(
                        "rising packet numbers in each flow",
                        f"{older} after {newer}, sent {older_s:+.3f} s and {newer_s:+.3f} s from SIGCONT on {host}",
                    )
        print(f"{host}: no reordering")
    return True, "every flow kept its order"


run_test(check_promise)
