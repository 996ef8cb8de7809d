#!/usr/bin/python3 -B
"""RADIUS-1: with FreeRADIUS as docs/radius.md sets it up, a long outage of its database locks nobody out.

The database is unavailable for 25 s. With --control it stays available.
"""

from fixture.radius_sql import check_database_outage
from fixture.runner import run_test

run_test(lambda: check_database_outage(rejects_on_failure=False))
