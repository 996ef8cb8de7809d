#!/usr/bin/python3 -B
"""SUB-2, BRIEF-9: `pool add` refuses a pool with one of the group's own addresses, or the service survives it.

The pool 10.0.1.0/24 contains the gateways' private addresses, which are in the ledger. A pool cannot be removed, so
the script restarts both gateways to see whether the group recovers. The control adds 10.1.1.0/24.
"""

import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab
from fixture.runner import IS_CONTROL, run_test

RESTART = "".join(
    f'[[faults]]\nkind = "gateway_crash"\nat_s = 0\nduration_s = 1\ngateway = {index}\n' for index in (0, 1)
)


def check_pool():
    with Lab(site_count=3) as lab:
        sites = lab.read_topology()["sites"]

        def count_served_sites():
            return sum(
                lab.run_in_namespace(site["namespace"], "ping", "-c", 2, "-i", 0.2, "-W", 1, CORE_ADDRESS).returncode
                == 0
                for site in sites
            )

        prefix = "10.1.1.0/24" if IS_CONTROL else "10.0.1.0/24"
        result = lab.try_ctl("pool", "add", prefix)
        time.sleep(10)
        changed_count = count_served_sites()
        lab.start_fault(RESTART)
        time.sleep(25)
        return changed_count == len(sites), (
            f"expected {len(sites)} sites with service after `pool add {prefix}` (exit status {result.returncode}), "
            f"got {changed_count}, and {count_served_sites()} after a restart of both gateways"
        )


run_test(check_pool)
