#!/usr/bin/python3 -B
"""RADIUS-7: a session that begins in an outage gets the Class of its answer, however long the outage lasts.

One site is connected when the server becomes silent for about 100 s. A second account gets another Class, and its site
connects. With --control the outage lasts about 20 s.
"""

from fixture.radius_outage import check_class_after_outage
from fixture.runner import IS_CONTROL, Expected, run_test

run_test(lambda: check_class_after_outage(10 if IS_CONTROL else 90), Expected.FAILURE)
