#!/usr/bin/python3 -B
"""SUB-10, HISTORY-1: the address and the prefixes of a removed subscriber go into quarantine, and their bindings end.

After a backup, 16 subscribers are removed and added again, which docs/subscribers.md advises for a move to another
pool. Two of three hosts then lose their ledger disk and their server's memory, and the backup is restored.
With --control, their servers keep running.
"""

import shutil
import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test

INDEXES = range(16)


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger", "server"], 3: ["ledger", "server"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    rows = [group.add_subscriber(f"farm{index}", f"--routed-prefixes 203.0.113.{16 * index}/28") for index in INDEXES]
    group.run_ctl("ledger backup backup")
    for row in rows:
        group.run_ctl(f"subscriber remove {row['name']}")
        group.run_ctl(f"subscriber add {row['name']} --public-key {row['public_key']}")
    time.sleep(1)
    roles = ["ledger"] if IS_CONTROL else ["ledger", "server"]
    group.stop_services(*(f"{role}-{host_id}" for role in roles for host_id in (2, 3)))
    for host_id in 2, 3:
        shutil.rmtree(group.get_disk(host_id))
    for role in roles:
        group.start_services(role, 2, 3)
    time.sleep(3)
    print(group.run_ctl("ledger restore backup"))
    time.sleep(2)
    held_bindings = []
    for row in group.run_ctl("subscriber list --all")["subscribers"]:
        if row["removed"] and row["address"]:
            held_bindings.append((row["id"], row["address"], row["routed_prefixes"], row["quarantined"]))
            print(group.run_ctl(f"address history {row['address']} --at now")["bindings"])
    return compare_values({"bindings of removed subscribers": []}, {"bindings of removed subscribers": held_bindings})


run_test(check_promise)
