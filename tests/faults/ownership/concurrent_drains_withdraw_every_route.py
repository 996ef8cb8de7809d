#!/usr/bin/python3 -B
"""MAINT-4, SUB-1: `drain` must refuse without --force if the others lack room, also beside another command.

Both servers of a group are drained by two commands that start together. --control runs them one after the other.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group

MAX_ATTEMPT_COUNT = 5


def check_promise():
    group = Group()
    servers = group.add_servers(2)
    sites = group.connect_sites(2)
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            results = list(executor.map(lambda server: group.try_ctl(f"drain {server.name}"), servers))
        for result in results:
            print(f"attempt {attempt}: exit status {result.returncode}: {result.stdout}{result.stderr}", end="")
        time.sleep(1)
        states = [row["state"] for row in group.get_server_rows().values()]
        served_count = sum(site.has_service(2) for site in sites)
        if "ready" not in states:
            break
        for server in servers:
            group.run_ctl(f"undrain {server.name}")
        group.run_ctl("rebalance")
    return "ready" in states, (
        f"expected one refusal, one ready server and 2 sites with service; got states {states}, "
        f"{len(group.routed_servers)} routes and {served_count} sites with service in attempt {attempt}"
    )


run_test(check_promise)
