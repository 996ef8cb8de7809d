#!/usr/bin/python3 -B
"""SUB-6, SUB-7, BRIEF-9: a new routed prefix interrupts nothing.

One subscriber gets the routed prefix 10.0.0.0/16, a common LAN, which also contains the gateways' private addresses.
The command may refuse it. If it does not, the other subscribers must keep their service. The script then undoes the
change. The control routes 172.16.0.0/16.
"""

import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

RECOVERY_TIMEOUT_S = 60


def check_routed_prefix():
    with Lab(site_count=4) as lab:
        other_sites = lab.read_topology()["sites"][1:]

        def count_served_sites():
            return sum(
                lab.run_in_namespace(site["namespace"], "ping", "-c", 2, "-i", 0.2, "-W", 1, CORE_ADDRESS).returncode
                == 0
                for site in other_sites
            )

        if count_served_sites() != len(other_sites):
            raise SetupError("a site has no service before the change")
        prefix = "172.16.0.0/16" if IS_CONTROL else "10.0.0.0/16"
        result = lab.try_ctl("subscriber", "set", "site-0", "--routed-prefixes", prefix)
        print(result.stdout, result.stderr, sep="", end="")
        time.sleep(10)
        changed_count = count_served_sites()
        status = lab.try_ctl("status")
        print(status.stdout, status.stderr, sep="", end="")
        lab.run_ctl("subscriber", "set", "site-0", "--routed-prefixes", "none")
        start_time = time.monotonic()
        while (undone_count := count_served_sites()) < len(
            other_sites
        ) and time.monotonic() - start_time < RECOVERY_TIMEOUT_S:
            time.sleep(2)
        return changed_count == len(other_sites), (
            f"expected {len(other_sites)} other sites with service after `--routed-prefixes {prefix}` (exit status "
            f"{result.returncode}), got {changed_count} after 10 s, and {undone_count} at "
            f"{time.monotonic() - start_time:.0f} s after `--routed-prefixes none`"
        )


run_test(check_routed_prefix)
