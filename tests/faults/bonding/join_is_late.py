#!/usr/bin/python3 -B
"""A join is answered within 1 s after long outages, and on channels that lose packets in bursts.

Each case is a scenario in virtual time, and has no control.
"""

from functools import partial

from fixture.runner import run_cases
from fixture.simulation import simulate_scenario


def check_joins(scenario_name):
    late_count = simulate_scenario(scenario_name)["violations"]["join_time"]
    return late_count == 0, f"expected 0 late joins; got {late_count}"


CASES = {
    "late_join_after_long_outage": partial(check_joins, "late_join_after_long_outage"),
    "late_join_on_bursty_channel": partial(check_joins, "late_join_on_bursty_channel"),
}
run_cases(CASES)
