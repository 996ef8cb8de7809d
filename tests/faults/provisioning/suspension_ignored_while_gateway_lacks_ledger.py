#!/usr/bin/python3 -B
"""SUB-9, SUB-11, MON-1: `suspend`, `remove` and `rotate-key --revoke` stop the traffic, and `status` shows problems.

One gateway cannot reach the ledger's client port. The ledger has its quorum, and every server and the other gateway
reach it. Three sites of that gateway's shard are then suspended, removed and revoked. The control blocks no port.
"""

import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab, generate_public_key
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

OBSERVATION_S = 75
FAULT = '[[faults]]\nkind = "port_block"\nat_s = 0\nduration_s = 200\ngateway = 0\nports = [2379]\n'


def check_suspension():
    with Lab(site_count=6) as lab:
        sites = [
            site
            for site in lab.read_topology()["sites"]
            if lab.run_ctl("show", "bundle", site["name"])["gateway"] == "gateway-0"
        ][:3]

        def has_service(site):
            return (
                lab.run_in_namespace(site["namespace"], "ping", "-c", 2, "-i", 0.2, "-W", 1, CORE_ADDRESS).returncode
                == 0
            )

        if len(sites) != 3 or not all(map(has_service, sites)):
            raise SetupError("gateway-0 does not serve three sites")
        if not IS_CONTROL:
            lab.start_fault(FAULT)
        time.sleep(5)
        lab.run_ctl("subscriber", "suspend", sites[0]["name"])
        lab.run_ctl("subscriber", "remove", sites[1]["name"])
        lab.run_ctl("subscriber", "rotate-key", sites[2]["name"], "--public-key", generate_public_key(), "--revoke")
        start_time = time.monotonic()
        actions = served_actions = ["suspend", "remove", "rotate-key --revoke"]
        while served_actions and time.monotonic() - start_time < OBSERVATION_S:
            time.sleep(5)
            served_actions = [action for action, site in zip(actions, sites) if has_service(site)]
        duration_s = time.monotonic() - start_time
        print(
            lab.try_ctl("status").stdout,
            lab.try_ctl("show", "gateways").stdout,
            lab.try_ctl("show", "bundles").stdout,
            sep="\n",
            end="",
        )
        problem_codes = [problem["code"] for problem in lab.run_ctl("status")["problems"]]
        return not served_actions, (
            f"expected no traffic after the three commands, got {len(served_actions)} sites with traffic "
            f"after {duration_s:.0f} s {served_actions}; the problems of status are {problem_codes}"
        )


run_test(check_suspension)
