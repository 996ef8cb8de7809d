#!/usr/bin/python3 -B
"""MAINT-1: a drain delays a packet by at most 200 ms more than the round trip of the site's fastest channel.

A site with DSL (1 Mbit/s up, round trip 50 ms) and a geostationary channel (5 Mbit/s up) sends 3 Mbit/s. Its owner is
drained. The longest delay is compared with that of the 5 s before the drain. --control drains nothing.
"""

import time

from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, run_test, select_limit

DELAY_LIMIT_S = select_limit(promised=0.25, known_issue=0.85)


def check_promise():
    lab = Lab([["slow_dsl", "satellite"]])
    flow = lab.create_flow(0, "up", 312, (1200,))
    owner = lab.read_bundle(0)["owner"]
    [stream], drain_time, _ = record_trigger(
        lab, [flow], lambda: IS_CONTROL or lab.run_ctl("drain", owner), lead_s=20, tail_s=6
    )

    def find_longest_delay(start_time, end_time):
        arrivals = zip(stream.arrival_times, stream.list_delays())
        return max(delay for arrival_time, delay in arrivals if start_time < arrival_time < end_time)

    before, after = find_longest_delay(drain_time - 5, drain_time), find_longest_delay(drain_time, time.time())
    return (
        after - before <= DELAY_LIMIT_S,
        f"expected at most {DELAY_LIMIT_S} s of added delay; got {before:.2f} s before and {after:.2f} s after, and "
        f"{len(stream.list_missing_numbers())} lost packets",
    )


run_test(check_promise)
