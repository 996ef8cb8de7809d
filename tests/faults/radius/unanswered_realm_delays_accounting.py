#!/usr/bin/python3 -B
"""RADIUS-6: subscribers whose records get no response do not delay the records of the others.

2,000 sites are connected, with interim_interval_s = 10, so 200 of the documented 1,000 updates per second are due. The
server stops responding to the records of 600 subscribers, as a proxy does when their realm's home server fails
(RFC 2866, section 4.1). With --control it responds to all.
"""

import time

from fixture.radius_lab import start_radius_lab
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import log_message, measure_time_until, run_command, wait_until


def check_stop_delay():
    server, ctl_command = start_radius_lab(2000, "interim_interval_s = 10")
    wait_until("every session has started", lambda: len(server.records) > 2000)
    server.accept_record = lambda record: IS_CONTROL or int(record["name"].removeprefix("site-")) % 10 >= 3
    time.sleep(20)
    record_count = len(server.records)
    time.sleep(30)
    log_message(f"the others' records per second: {(len(server.records) - record_count) / 30:.0f}")
    name = "site-1999"
    run_command(f"{ctl_command} subscriber suspend {name}")
    delay_s = measure_time_until(lambda: server.list_records(name, "Stop"), 90, interval_s=0.5)
    return delay_s is not None and delay_s < 10, format_result("another subscriber's Stop within 10 s", delay_s)


run_test(check_stop_delay)
