#!/usr/bin/python3 -B
"""ORDER-3, MAINT-1: each flow keeps its order through a server's drain, also if its datagrams are fragmented.

One host of the core sends four UDP flows of 2,000-byte datagrams, 2% above the site's rate plan, so that the owner has
a queue. The owner is drained four times. --control drains nothing.
"""

import time

from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", 4)
    flows = [lab.create_flow(0, "down", 63, (2000,)) for _ in range(4)]

    def drain_owners():
        for _ in range(4):
            if not IS_CONTROL:
                owner = lab.read_bundle(0)["owner"]
                lab.run_ctl("drain", owner)
                lab.run_ctl("undrain", owner)
            time.sleep(3)

    streams, _, counters = record_trigger(lab, flows, drain_owners, tail_s=0)
    print(f"counters={counters[0]}")
    reordered_counts = [stream.count_reordered() for stream in streams]
    return not any(reordered_counts), f"expected no reordered datagram; got {reordered_counts} in the four flows"


run_test(check_promise)
