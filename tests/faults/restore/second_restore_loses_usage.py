#!/usr/bin/python3 -B
"""LEDGER-3, COUNT-7: a restore keeps the usage in its backup, and the usage that running hosts have counted since.

An old backup was restored by mistake, and the site sends traffic before the restore of the newest one. With --control,
both restores use the newest backup.
"""

import time

from fixture.ledger_group import CORE_ADDRESS
from fixture.restore import ALL_ROLES, PING_PACKET_SIZE, connect_site, create_group, read_usage, restore_ledger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.second_restore import restore_stopped_group
from fixture.system import log_message, run_command

PING_COUNTS = (500, 600)


def send_pings(count: int) -> None:
    run_command(f"ping -q -c {count} -i 0.002 -s 1000 -I stackbond0 {CORE_ADDRESS}", "farm")
    time.sleep(2)


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    group.add_subscriber("farm")
    connect_site(group, "farm")
    group.run_ctl("ledger backup old")
    send_pings(PING_COUNTS[0])
    log_message(f"usage in the newest backup: {read_usage(group)}")
    group.run_ctl("ledger backup newest")
    restore_stopped_group(group, "newest" if IS_CONTROL else "old")
    group.wait_for_traffic("farm")
    send_pings(PING_COUNTS[1])
    log_message(f"usage before the second restore: {read_usage(group)}")
    restore_ledger(group, "newest")
    group.wait_for_data_plane()
    expected_bytes, usage = sum(PING_COUNTS) * PING_PACKET_SIZE, read_usage(group)
    return min(usage) >= expected_bytes, format_result(f"at least {expected_bytes} bytes up and down", usage)


run_test(check_promise)
