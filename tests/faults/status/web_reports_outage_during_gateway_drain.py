#!/usr/bin/python3 -B
"""MON-4, MON-6: a site's page has its counters and a true diagnosis while every gateway answers.

The page's data is requested repeatedly while gateways are drained and undrained. --control drains nothing.
"""

import json
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from fixture.routed_group import CORE_NAMES, Deployment
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, format_result, run_test
from fixture.system import enter_namespace, log_message, try_command

SITE_COUNT = 4
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def drain_gateways(group):
    for host in CORE_NAMES:
        for command in () if IS_CONTROL else ("drain", "undrain"):
            group.run_ctl(f"{command} {host}-gateway")
        time.sleep(5)


def check_diagnoses():
    group = Deployment()
    group.start_group()
    group.wait_for_placement()
    executor = ThreadPoolExecutor()
    host = CORE_NAMES[0]
    web_command = [PROGRAM_DIRECTORY / "stackbondctl", "-c", group.get_directory(host) / "ctl.toml", "web"]
    executor.submit(try_command, web_command, host, 280)
    for index in range(SITE_COUNT):
        group.add_site(f"site-{index}")
    time.sleep(2)
    drains = executor.submit(drain_gateways, group)
    response_count, errors = 0, []
    with enter_namespace(host):
        while not drains.done():
            bundle = json.load(OPENER.open(f"http://127.0.0.1:4706/v1/sites/{response_count % SITE_COUNT + 1}"))
            response_count += 1
            if bundle["down"] is None:
                errors.append(bundle["diagnosis"][0]["message"])
                log_message(f"{bundle['name']}: {errors[-1]}")
            time.sleep(0.01)
    drains.result()
    return not errors, format_result("counters in every response", f"{len(errors)} of {response_count}: {set(errors)}")


run_test(check_diagnoses)
