#!/usr/bin/python3 -B
"""A join is answered within 1 s after its channel's long outage.

It runs in virtual time, and has no control.
"""

from fixture.runner import run_test
from fixture.simulation import simulate_scenario


def check_promise():
    report = simulate_scenario("late_join_after_long_outage")
    late_count = report["violations"]["join_time"]
    return late_count == 0, f"expected 0 late joins; got {late_count}"


run_test(check_promise)
