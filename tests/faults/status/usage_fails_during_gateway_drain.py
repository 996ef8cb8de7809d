#!/usr/bin/python3 -B
"""RADIUS-12, SUB-1: `subscriber usage` must work while every gateway answers and commits, also beside other commands.

It runs repeatedly while gateways are drained and undrained, and so does `show bundle`, which must have its counters.
There is no fault. --control drains nothing.
"""

import time
from concurrent.futures import Future, ThreadPoolExecutor

from fixture.routed_group import CORE_NAMES, Deployment
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 8


def drain_gateways(group: Deployment) -> None:
    for host in CORE_NAMES:
        for command in () if IS_CONTROL else ("drain", "undrain"):
            group.run_ctl(f"{command} {host}-gateway")
        time.sleep(5)


def list_counter_errors(group: Deployment, drains: Future[None]) -> list[str]:
    errors = []
    while not drains.done():
        for index in range(SITE_COUNT):
            bundle = group.query_ctl(f"show bundle site-{index}")
            if bundle["up"] is None or bundle["down"] is None:
                errors.append(f"show bundle site-{index} has no counters")
    return errors


def check_promise() -> tuple[bool, str]:
    group = Deployment()
    group.start_group()
    group.wait_for_placement(stable_s=1)
    for index in range(SITE_COUNT):
        group.add_site(f"site-{index}")
    results = []
    with ThreadPoolExecutor() as executor:
        drains = executor.submit(drain_gateways, group)
        counter_errors = executor.submit(list_counter_errors, group, drains)
        while not drains.done():
            results.append(group.try_ctl("subscriber usage"))
        drains.result()
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    errors += counter_errors.result()
    return not errors, format_result("no failure", f"{len(errors)} with {len(results)} usage reports: {set(errors)}")


run_test(check_promise)
