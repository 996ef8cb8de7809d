#!/usr/bin/python3 -B
"""HISTORY-2: CERTAIN is no between a backup and its restore.

After a backup, a subscriber gives up its address. A restore without servers and gateways returns the address to it.
402 days later, `history prune` runs, and the operator asks who had the address just before the restore.
With --control, 300 days have passed.
"""

import json
import time

from fixture.ledger_group import Group
from fixture.provisioning_lab import format_time
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import run_command


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"]})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    group.add_subscriber("farm", "--address 100.64.0.10")
    group.run_ctl("ledger backup backup")
    group.run_ctl("subscriber set farm --address 100.64.0.11")
    time.sleep(1.5)
    query = f"address history 100.64.0.10 --at {format_time(time.time())}"
    print("before the restore:", group.run_ctl(query)["bindings"])
    group.erase_ledger()
    group.run_ctl("ledger restore backup")
    print("after the restore:", group.run_ctl(query)["bindings"])
    clock = ["faketime", "--exclude-monotonic", "-f", "+300d" if IS_CONTROL else "+402d"]
    print(run_command([*clock, *group.make_ctl_command("history prune")], cwd=WORK_DIRECTORY))
    report = json.loads(run_command([*clock, *group.make_ctl_command(query)], cwd=WORK_DIRECTORY))
    print("after the pruning:", report)
    names = [row["name"] for row in report["bindings"] if row["certain"]]
    return compare_values({"certain holders": []}, {"certain holders": names})


run_test(check_promise)
