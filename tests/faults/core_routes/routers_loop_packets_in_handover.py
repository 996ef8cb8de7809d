#!/usr/bin/python3 -B
"""MAINT-1: drains and undrains must lose and reorder no packet, and a host's crash must stall for at most 3 s.

The routers have the files of `init`, and the Internet uses both.
"""

from fixture.drain_cycles import check_drains_and_crash
from fixture.runner import run_test
from fixture.small_group import SmallDeployment


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    return check_drains_and_crash(group, pause_s=2)


run_test(check_promise)
