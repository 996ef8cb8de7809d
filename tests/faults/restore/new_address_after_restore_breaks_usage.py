#!/usr/bin/python3 -B
"""LEDGER-3, COUNT-7, RADIUS-13: after a restore, usage continues from the backup's, and snapshots are stored.

After a backup, farm moves to another address, and mill gets the former one when its quarantine has ended. Two of three
hosts fail with their disks, so the restore reports that farm has lost its address. The operator sets it again.
With --control, mill gets an unused address.
"""

import shutil
import signal
import time

from fixture.ledger_group import CORE_ADDRESS, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import SetupError, run_command, try_command, wait_until

# The quarantine of 150 s, and a margin.
QUARANTINE_TIME_S = 153


def read_up_bytes(group: Group) -> int:
    wait_until("the usage is complete", lambda: group.try_ctl("subscriber usage").returncode == 0)
    return next(int(row["up_bytes"]) for row in group.run_ctl("subscriber usage")["usage"] if row["name"] == "farm")


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server"], 2: ["ledger", "server", "gateway"], 3: ["ledger", "server"]})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    # Server 1 is a coordinator of id 1, and not of id 2.
    group.add_subscriber("mill")
    group.add_subscriber("farm", "--address 100.64.0.10")
    group.start_data_plane()
    group.start_site("farm")
    group.wait_for_traffic("farm")
    run_command(f"ping -q -f -c 500 -s 972 -I stackbond0 {CORE_ADDRESS}", "farm")
    read_up_bytes(group)
    group.run_ctl("ledger backup backup")
    group.stop_services("agent-farm")
    group.run_ctl("subscriber set farm --address 100.64.128.10")
    time.sleep(0 if IS_CONTROL else QUARANTINE_TIME_S)
    group.run_ctl(f"subscriber set mill --address 100.64.0.{11 if IS_CONTROL else 10}")
    group.stop_services("ledger-2", "ledger-3", "server-2", "server-3", "gateway-2")
    for host_id in 2, 3:
        shutil.rmtree(group.get_disk(host_id))
        for role in group.roles[host_id]:
            group.start_services(role, host_id)
    time.sleep(3)
    print(group.try_ctl("ledger restore backup").stderr)
    time.sleep(2)
    group.wait_for_data_plane()
    restored_bytes = read_up_bytes(group)
    if restored_bytes < 500_000:
        raise SetupError(f"the backup lacks the usage: up_bytes={restored_bytes}")
    group.run_ctl("subscriber set farm --address 100.64.128.10")
    group.start_agent("farm")
    group.wait_for_traffic("farm")
    run_command(f"ping -q -f -c 200 -s 972 -I stackbond0 {CORE_ADDRESS}", "farm")
    group.stop_services("gateway-2", signal_number=signal.SIGTERM)
    group.start_services("gateway", 2)
    group.wait_for_traffic("farm")
    time.sleep(2)
    print(f"up_bytes of the backup: {restored_bytes}; show bundle:", group.run_ctl("show bundle farm")["up"])
    next_day = ["faketime", "--exclude-monotonic", "-f", "+1d"]
    results = {
        "usage": group.try_ctl("subscriber usage"),
        "snapshot": try_command([*next_day, *group.make_ctl_command("history snapshot-usage")], cwd=WORK_DIRECTORY),
    }
    if errors := {name: result.stderr for name, result in results.items() if result.returncode != 0}:
        return compare_values({}, errors)
    up_bytes, min_up_bytes = read_up_bytes(group), restored_bytes + 200_000
    return up_bytes >= min_up_bytes, f"expected up_bytes >= {min_up_bytes}; got {up_bytes}"


run_test(check_promise)
