#!/usr/bin/python3 -B
"""GATEWAY-2 and TIME-3: a bundle must resume within 3 s if the host of its owner and holder fails in part.

That host drops all TCP from the other hosts for 5 s. The other two keep the ledger's quorum. --control accepts it.
"""

import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


def check_promise():
    group = Deployment(12, settings='server_settings = "workers = 1"\ngateway_settings = "threads = 1"')
    host, site_index = select_owner_and_holder(group)
    print(f"{host} is the owner and the holder of site-{site_index}")
    recorder = Recorder([group.create_flow(site_index, direction, 50, (200,)) for direction in ("up", "down")])
    time.sleep(1)
    rule = f"iifname eth0 meta l4proto tcp ip saddr 10.0.0.0/28 {'accept' if IS_CONTROL else 'drop'}"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    run_command("nft -f -", host, input=f"table inet fault {{ {chain}; }}")
    time.sleep(5)
    stalls_s = [round(stream.find_longest_gap()[0], 2) for stream in recorder.finish_recording(1)]
    return max(stalls_s) <= 3, format_result("stalls of at most 3 s", f"{stalls_s} s (up, down)")


run_test(check_promise)
