#!/usr/bin/python3 -B
"""SUB-10: a freed address is given out last.

Imports subscribers with the column `address`, as in a migration, removes one, waits for the end of its quarantine, and
adds a new subscriber. The control imports the same subscribers without that column, which binds the same addresses.
"""

import ipaddress

from fixture.provisioning_lab import Lab, generate_public_key
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, wait_until

SUBSCRIBER_COUNT = 100


def check_allocation_order():
    with Lab(server_options="shards = 1\npool_prefix_length = 16") as lab:
        first_address = ipaddress.ip_address(lab.read_topology()["sites"][0]["address"]) + 1
        rows = [
            f"old-{index},{generate_public_key()},{'' if IS_CONTROL else first_address + index}\n"
            for index in range(SUBSCRIBER_COUNT)
        ]
        lab.run_ctl("subscriber", "import", lab.write_file("old.csv", "name,public_key,address\n" + "".join(rows)))
        freed_address = lab.run_ctl("subscriber", "remove", "old-50")["subscribers"][0]["quarantined"][0]
        if freed_address != str(first_address + 50):
            raise SetupError(f"old-50 had {freed_address}, expected {first_address + 50}")
        wait_until(
            "the quarantine has ended",
            (lambda: not any(row["quarantined"] for row in lab.run_ctl("subscriber", "list", "--all")["subscribers"])),
            180,
            2,
        )
        pool = lab.run_ctl("pool", "list")["pools"][0]
        unused_count = pool["capacity"] - SUBSCRIBER_COUNT - 1
        address = lab.run_ctl("subscriber", "add", "new", "--public-key", generate_public_key())["subscribers"][0][
            "address"
        ]
        print(lab.try_ctl("address", "history", address).stdout, end="")
        return address != freed_address, (
            f"expected one of the {unused_count} addresses that were never used, "
            f"and not the freed {freed_address}, got {address}"
        )


run_test(check_allocation_order)
