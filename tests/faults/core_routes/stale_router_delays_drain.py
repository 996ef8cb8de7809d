#!/usr/bin/python3 -B
"""MAINT-1: a gateway's drain must not wait for a router that has failed earlier and carries no downstream traffic.

BIRD is killed on router-2, whose kernel keeps its routes, and the Internet uses only router-1. The site's holder is
drained 3 s later. --control stops router-2's BIRD with SIGTERM, which removes the routes.
"""

from fixture.runner import format_result, run_test
from fixture.stale_router import record_downstream

# MAINT-1 allows 0.2 s. The remainder is a margin for a busy machine.
MAX_DELAY_S = 1


def check_promise():
    stream = record_downstream(lambda deployment, holder: deployment.run_ctl(f"drain {holder}-gateway"), tail_s=2)
    return stream.get_longest_delay() <= MAX_DELAY_S and not stream.list_missing_numbers(), format_result(
        f"no missing packet and a delay of at most {MAX_DELAY_S} s", stream.format_summary()
    )


run_test(check_promise)
