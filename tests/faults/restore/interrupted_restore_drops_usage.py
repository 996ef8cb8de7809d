#!/usr/bin/python3 -B
"""LEDGER-3, LEDGER-5: with running servers and gateways, the usage has every byte that arrived during a restore.

A site pings the core faster than its downstream rate plan allows, so its owner has a queue. The command is killed as
soon as it has opened the ledger, and cannot be repeated then. With --control, it is not killed.
"""

import signal
import subprocess
import time

from fixture.ledger_group import CORE_ADDRESS
from fixture.restore import ALL_ROLES, check_ping_usage, connect_site, count_ping_bytes, create_group
from fixture.runner import IS_CONTROL, run_test
from fixture.system import run_command, wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("farm", "--down-mbps 0.5")
    group.start_data_plane()
    connect_site(group, "farm")
    group.run_ctl("ledger backup backup")
    initial_bytes = count_ping_bytes()
    ping = subprocess.Popen(f"ip netns exec farm ping -q -I stackbond0 -i 0.002 -s 1000 {CORE_ADDRESS}".split())
    group.erase_ledger()
    restore = subprocess.Popen(group.make_ctl_command("ledger restore backup"), cwd=group.directory)
    while restore.poll() is None:
        if not IS_CONTROL and run_command("ss -Hltn sport 2379"):
            restore.kill()
        time.sleep(0.005)
    wait_until("the gateway has exited", lambda: group.services["gateway-1"].exit_statuses)
    ping.send_signal(signal.SIGINT)
    ping.wait()
    return check_ping_usage(group, initial_bytes)


run_test(check_promise)
