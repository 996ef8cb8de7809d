#!/usr/bin/python3 -B
"""SUB-9: `suspend` stops the traffic.

No server and no gateway can reach the ledger's client port, but the operator can. --control blocks no port.
"""

import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, run_command

RULES = "table inet test { chain input { type filter hook input priority 0; tcp sport 2379 drop; }; }"


def check_suspension():
    with Lab() as lab:
        site = lab.read_topology()["sites"][0]

        def has_service():
            command = ["ping", "-c", 2, "-i", 0.2, "-W", 1, CORE_ADDRESS]
            return lab.run_in_namespace(site["namespace"], *command).returncode == 0

        if not has_service():
            raise SetupError("the site has no service")
        if not IS_CONTROL:
            for host in lab.topology["servers"] + lab.topology["gateways"]:
                run_command(["nft", RULES], host["namespace"])
        lab.run_ctl("subscriber", "suspend", site["name"])
        time.sleep(5)
        is_served = has_service()
        return not is_served, f"expected is_served=False 5 s after `suspend`; got {is_served}"


run_test(check_suspension)
