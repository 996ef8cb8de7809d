#!/usr/bin/python3 -B
"""LEDGER-6: `ledger restore` refuses while a server does not answer, unless it is named with --stopped.

The backup is taken while server 3 is stopped for maintenance. It returns, and subscribers are added. Hosts 1 and 2 then
reboot with empty ledger disks, and the management port of server 3 is filtered during the restore.
With --control, server 3 runs during the backup.
"""

import shutil
import signal
import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command

RULE = "ip daddr 10.0.0.3 tcp dport 4701 reject with tcp reset"


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "server"], 2: ["ledger", "server"], 3: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    if not IS_CONTROL:
        group.stop_services("server-3", signal_number=signal.SIGTERM)
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        group.start_services("server", 3)
        group.wait_for_data_plane()
    group.import_subscribers("farm", 2)
    time.sleep(1)
    group.stop_services("ledger-1", "ledger-2", "server-1", "server-2")
    for host_id in 1, 2:
        shutil.rmtree(group.get_disk(host_id))
        for role in group.roles[host_id]:
            group.start_services(role, host_id)
    run_command(["nft", f"table inet test {{ chain input {{ type filter hook input priority 0; {RULE}; }}; }}"])
    time.sleep(2)
    result = group.try_ctl("ledger restore backup")
    print(result.stdout, result.stderr)
    is_refused = result.returncode == 1 and "10.0.0.3:4701" in result.stderr
    return compare_values({"is_refused": True}, {"is_refused": is_refused})


run_test(check_promise)
