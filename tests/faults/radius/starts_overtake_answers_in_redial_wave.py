#!/usr/bin/python3 -B
"""RADIUS-7: when many sites redial, each session has the Class of its own Access-Accept.

1,500 sites lose power and redial within 3 s. Their accounts have a new Class. The server answers every request, and
takes 1.8 s for an Access-Request, so these wait in the service for over 20 s. With --control it answers at once.
"""

from collections import Counter

from fixture.radius_group import encode_class
from fixture.radius_lab import start_radius_lab
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, wait_until

SITE_COUNT = 1500
POWER_LOSS = """
[[faults]]
kind = "site_power_loss"
at_s = 30
duration_s = 2
sites_percent = 100
redial_window_s = 3
"""


def check_classes():
    server, _ = start_radius_lab(SITE_COUNT, 'authorization_servers = ["127.0.0.1:1812"]', POWER_LOSS)

    def list_starts():
        return list({record["session_id"]: record for record in server.records if record["type"] == "Start"}.values())

    wait_until("every first session has started", lambda: len(list_starts()) >= SITE_COUNT)
    if any(record["type"] == "Stop" for record in server.records):
        raise SetupError("a site has redialed before every first session had started")
    server.default_answer = encode_class("premium")
    server.authorization_delay_s = 0 if IS_CONTROL else 1.8
    wait_until("every second session has started", lambda: len(list_starts()) >= 2 * SITE_COUNT, 180, 1)
    class_counts = Counter(",".join(record["classes"]) for record in list_starts()[SITE_COUNT:])
    return compare_values({"premium": SITE_COUNT}, dict(class_counts))


run_test(check_classes)
