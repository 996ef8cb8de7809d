#!/usr/bin/python3 -B
"""MON-1 and docs/monitoring.md: `status` reports a gateway that is not ready, and a shard that no standby would take.

gateway-0 is cut off from the ledger's client port (or with --trunks, from every server). After 20 s the script reads
`status`, and then crashes gateway-1 to see whether the standbys that `status` counted take over. The control cuts
nothing.
"""

import sys
import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab
from fixture.runner import IS_CONTROL, run_test

CUT = '[[faults]]\nkind = "port_block"\nat_s = 0\nduration_s = 200\ngateway = 0\n'
CRASH = '[[faults]]\nkind = "gateway_crash"\nat_s = 0\nduration_s = 100\ngateway = 1\n'


def check_status():
    with Lab(site_count=4) as lab:
        if not IS_CONTROL:
            lab.start_fault(
                CUT + ('ports = [4703]\npeers = "servers"\n' if "--trunks" in sys.argv else "ports = [2379]\n")
            )
        time.sleep(20)
        print(lab.try_ctl("status").stdout, lab.try_ctl("show", "gateways").stdout, sep="\n", end="")
        status = lab.run_ctl("status")
        problem_codes = [problem["code"] for problem in status["problems"]]
        lab.start_fault(CRASH)
        time.sleep(15)
        sites = lab.read_topology()["sites"]
        unserved_count = sum(
            lab.run_in_namespace(site["namespace"], "ping", "-c", 2, "-i", 0.2, "-W", 1, CORE_ADDRESS).returncode != 0
            for site in sites
        )
        return bool(problem_codes) or unserved_count == 0, (
            f"expected a problem in status or a takeover, got the problems {problem_codes} and "
            f"{status['shards']['protected']} "
            f"of {status['shards']['total']} shards with a standby, and then {unserved_count} of {len(sites)} sites "
            "without "
            f"service 15 s after the crash of gateway-1"
        )


run_test(check_status)
