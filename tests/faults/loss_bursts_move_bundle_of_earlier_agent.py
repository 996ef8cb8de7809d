#!/usr/bin/python3 -B
"""ORDER-13: a failure of the site's own channels must move nothing, also with the agent of 15c68c6.

Both channels of ten sites lose 70% of their packets for 120 s, in bursts of about ten. Every server is healthy.
--control runs this build's agent.
"""

from fixture.lossy_sites import check_stall_moves
from fixture.runner import IS_CONTROL, Expected, run_test

run_test(
    lambda: check_stall_moves((0.7, 120), correlation=2 / 3, uses_release_agent=not IS_CONTROL),
    Expected.INTERMITTENT_FAILURE,
)
