#!/usr/bin/python3 -B
"""BRIEF-4: after an incomplete restore, no new subscriber gets the address of one that the restore has lost.

The lost subscriber has named the last address of its pool, which a restore does not withhold. With --control,
it has got its address automatically.
"""

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, Expected, compare_values, run_test


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/28 --shards 1")
    group.run_ctl("ledger backup backup")
    lost = group.add_subscriber("farm", "" if IS_CONTROL else "--address 100.64.0.14")
    group.erase_ledger()
    group.run_ctl("--timeout 30 ledger restore backup --stopped 10.0.0.1")
    for index in range(16):
        group.try_ctl(f"subscriber add new{index} --public-key {lost['public_key']}")
    addresses = [row["address"] for row in group.read_subscribers().values()]
    return compare_values((True, False), (len(addresses) > 0, lost["address"] in addresses))


run_test(check_promise, Expected.FAILURE)
