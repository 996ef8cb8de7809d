#!/usr/bin/python3 -B
"""LEDGER-3, SUB-11: a restore with running servers keeps a revocation that is newer than its backup.

The group was restored once before. Another router uses a subscriber's token, and the operator revokes its key by naming
that of the original router. With --control, the operator names a new key.
"""

import signal

from fixture.restore import ALL_ROLES, connect_site, create_group, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import log_message, run_command


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    original_key = group.add_subscriber("farm")["public_key"]
    group.run_ctl("ledger backup first")
    restore_ledger(group, "first")
    group.wait_for_data_plane()
    connect_site(group, "farm")
    group.stop_services("agent-farm", signal_number=signal.SIGTERM)
    token = group.run_ctl("subscriber token farm --server 192.0.2.1:4700")["tokens"][0]["token"]
    options = f"--interface wan0 --directory {group.directory}/other"
    run_command(f"{group.program_directory}/stackbond-agent enrol {token} {options}", "farm")
    log_message(f"the key to revoke is {group.read_subscribers()['farm']['public_key']}")
    group.run_ctl("ledger backup second")
    expected_key = group.run_ctl("key generate new.key")["public_key"] if IS_CONTROL else original_key
    group.run_ctl(f"subscriber rotate-key farm --revoke --public-key {expected_key}")
    restore_ledger(group, "second")
    return compare_values(expected_key, group.read_subscribers()["farm"]["public_key"])


run_test(check_promise)
