#!/usr/bin/python3 -B
"""A join is answered within 1 s after a long outage of all channels of its site.

It runs in virtual time, and has no control.
"""

from fixture.runner import Expected, run_test
from fixture.simulation import simulate_scenario


def check_promise():
    report = simulate_scenario("late_join_on_only_channel")
    late_count = report["violations"]["join_time"]
    return late_count == 0, f"expected 0 late joins; got {late_count}"


run_test(check_promise, Expected.FAILURE)
