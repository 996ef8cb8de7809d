#!/usr/bin/python3 -B
"""ORDER-13: a failure of the site's own channels must move nothing.

Both channels of ten sites lose 70% of their packets for 60 s. Every server is healthy.
--control makes them lose all packets for 40 s.
"""

from fixture.lossy_sites import check_stall_moves
from fixture.runner import IS_CONTROL, run_test

run_test(lambda: check_stall_moves((1, 40) if IS_CONTROL else (0.7, 60)))
