#!/usr/bin/python3 -B
"""A site with one channel for each direction resumes within 3 s of its owner's crash.

It runs in virtual time, and has no control.
"""

from fixture.runner import Expected, run_test
from fixture.simulation import simulate_scenario


def check_promise():
    report = simulate_scenario("one_way_channels_never_resume")
    stall_ms = report["orphan_stall_ms"]["max"]
    return stall_ms <= 3000, f"expected a stall of at most 3000 ms; got {stall_ms}"


run_test(check_promise, Expected.FAILURE)
