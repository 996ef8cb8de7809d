#!/usr/bin/python3 -B
"""GATEWAY-2, ORDER-8: a shard must resume when its holder loses its routes, also after a crash of one router's BIRD.

BIRD is killed on router-2, whose kernel keeps its routes, and the Internet uses only router-1. 3 s later BIRD is
stopped on the holder's host. --control stops router-2's BIRD with SIGTERM, which removes the routes.
"""

from fixture.runner import format_result, run_test
from fixture.stale_router import record_downstream


def check_promise():
    stream = record_downstream(lambda deployment, holder: deployment.stop_service(holder, "bird"), tail_s=10)
    return stream.get_longest_stall() <= 3, format_result("a stall of at most 3 s", stream.format_summary())


run_test(check_promise)
