#!/usr/bin/python3 -B
"""RADIUS-1: a long outage of the database locks nobody out, also if the server then rejects every request.

FreeRADIUS does so without the guide's policy do_not_respond. The database is unavailable for 25 s. With --control it
stays available. journal/bugs/radius/radius_database_outage.md shows why no client can pass this test and keep RADIUS-3.
"""

from fixture.radius_sql import check_database_outage
from fixture.runner import Expected, run_test

run_test(lambda: check_database_outage(rejects_on_failure=True), Expected.FAILURE)
