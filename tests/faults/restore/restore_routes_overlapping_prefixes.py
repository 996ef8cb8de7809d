#!/usr/bin/python3 -B
"""BRIEF-4, SUB-7: after a restore, no address is routed to two subscribers.

After a backup, 16 subscribers give up a /29 each. When the quarantine has ended, 16 others get the enclosing /28. Then
two of three hosts lose their ledger disk and their server's memory, and the backup is restored. With --control, the
new subscribers get the same /29.
"""

import shutil
import time
from ipaddress import ip_network

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test

INDEXES = range(16)


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger", "server"], 3: ["ledger", "server"]})
    group.start_data_plane()
    for index in INDEXES:
        group.add_subscriber(f"old{index}", f"--routed-prefixes 203.0.113.{16 * index}/29")
    group.run_ctl("ledger backup backup")
    for index in INDEXES:
        group.run_ctl(f"subscriber set old{index} --routed-prefixes none")
    time.sleep(155)
    for index in INDEXES:
        group.add_subscriber(f"new{index}", f"--routed-prefixes 203.0.113.{16 * index}/{29 if IS_CONTROL else 28}")
    time.sleep(1)
    group.stop_services("ledger-2", "ledger-3", "server-2", "server-3")
    for host_id in 2, 3:
        shutil.rmtree(group.get_disk(host_id))
        group.start_services("ledger", host_id)
        group.start_services("server", host_id)
    time.sleep(3)
    result = group.try_ctl("ledger restore backup")
    print(result.stdout, *(line for line in result.stderr.splitlines() if "recovered-" not in line), sep="\n")
    routes = [
        (name, ip_network(prefix))
        for name, row in group.read_subscribers().items()
        for prefix in row["routed_prefixes"] or []
    ]
    overlaps = [
        f"{name} {prefix} and {other_name} {other_prefix}"
        for name, prefix in routes
        for other_name, other_prefix in routes
        if name < other_name and prefix.overlaps(other_prefix)
    ]
    return compare_values([], overlaps)


run_test(check_promise)
