#!/usr/bin/python3 -B
"""A server that drops large packets must not stall a site for over 2 s.

Each server in turn drops packets above 1,400 bytes for 5 s. A stall is the longest delay of a site's upstream
packets, so that a trickle does not hide it. --control applies no fault.
"""

import time

from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, run_test

SITES = [["dsl", "dsl"], ["dsl", "cellular"]] * 4


def check_promise():
    lab = Lab(SITES)
    flows = [lab.create_flow(index, "up", 200) for index in range(len(SITES))]
    longest_delay_s = 0
    for server_index in range(3):
        time.sleep(6)
        fault = {"kind": "fabric_mtu_mismatch", "servers": [server_index], "mtu_bytes": 1400, "duration_s": 5}
        streams, _, counters = record_trigger(lab, flows, lambda: IS_CONTROL or lab.apply_faults(fault))
        delays = [round(max(stream.list_delays()), 2) for stream in streams]
        print(
            f"server-{server_index}: longest delays in seconds {delays} losses "
            f"{[{key: row[key] for key in row if key not in ('delivered', 'bytes')} for row in counters]}"
        )
        longest_delay_s = max(longest_delay_s, *delays)
    return (longest_delay_s <= 2, f"expected no upstream delay over 2 s; got {longest_delay_s} s")


run_test(check_promise)
