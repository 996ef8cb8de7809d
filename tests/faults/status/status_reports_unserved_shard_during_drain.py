#!/usr/bin/python3 -B
"""MON-1: `status` reports a critical problem only if subscribers lack service.

It runs repeatedly while gateways are drained and undrained. There is no fault. --control drains nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fixture.routed_group import CORE_NAMES, Deployment
from fixture.runner import IS_CONTROL, format_result, run_test


def drain_gateways(group):
    for host in CORE_NAMES * 2:
        for command in () if IS_CONTROL else ("drain", "undrain"):
            group.run_ctl(f"{command} {host}-gateway")
        time.sleep(8)


def check_problems():
    group = Deployment()
    group.start_group()
    group.wait_for_placement()
    reports = []
    with ThreadPoolExecutor() as executor:
        drains = executor.submit(drain_gateways, group)
        while not drains.done():
            reports.append(group.query_ctl("status"))
        drains.result()
    messages = [row["message"] for report in reports for row in report["problems"] if row["severity"] == "critical"]
    return not messages, format_result("no critical problem", f"{len(messages)} in {len(reports)} reports: {messages}")


run_test(check_problems)
