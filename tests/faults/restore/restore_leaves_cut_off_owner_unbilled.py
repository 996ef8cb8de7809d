#!/usr/bin/python3 -B
"""LEDGER-3: the usage has every byte that a site received from an owner that cannot reach the restored ledger.

A site pings the core faster than its downstream rate plan allows, so its owner has a queue when the gateway restarts.
With --control, the owner reaches the ledger.
"""

import signal
import subprocess
import time

from fixture import restore
from fixture.ledger_group import CORE_ADDRESS
from fixture.runner import IS_CONTROL, run_test
from fixture.system import run_command, wait_until


def check_promise() -> tuple[bool, str]:
    group = restore.create_group({1: restore.ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("farm", "--down-mbps 0.5")
    group.start_services("gateway")
    restore.start_filterable_services(group, "server", 1)
    group.wait_for_data_plane()
    restore.connect_site(group, "farm")
    group.run_ctl("ledger backup backup")
    initial_bytes = restore.count_ping_bytes()
    ping = subprocess.Popen(f"ip netns exec farm ping -q -I stackbond0 -i 0.002 -s 1000 {CORE_ADDRESS}".split())
    if not IS_CONTROL:
        restore.block_ledger_access(group, "server-1")
    group.erase_ledger()
    group.run_ctl("ledger restore backup")
    wait_until("the gateway has exited", lambda: group.services["gateway-1"].exit_statuses)
    ping.send_signal(signal.SIGINT)
    ping.wait()
    time.sleep(2)
    if not IS_CONTROL:
        run_command("nft delete table inet test")
    return restore.check_ping_usage(group, initial_bytes)


run_test(check_promise)
