#!/usr/bin/python3 -B
"""SUB-9: if `suspend` succeeds for a connected site, its traffic has stopped.

The backup is taken while a server is stopped for maintenance. It returns and owns a site, and a gateway is added.
No server and no gateway can reach the ledger's client port. The ledger loses its disk and is restored, and then the
operator suspends the site. With --control the server runs during the backup.
"""

import shutil
import signal
import time

from fixture.routed_group import CORE_NAMES, PLAN, Deployment
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError, run_command, wait_until

LEDGER_HOST = "core-4"
LEDGER_ROW = f'{{ id = 4, name = "{LEDGER_HOST}", address = "10.0.0.4", roles = ["ledger"] }},'
RULES = "table inet test { chain input { type filter hook input priority 0; tcp sport 2379 drop; }; }"


def check_promise():
    plan = PLAN.replace('"ledger", ', "").replace("},\n]", f"}},\n{LEDGER_ROW}\n]")
    deployment = Deployment(plan, (*CORE_NAMES, LEDGER_HOST))
    deployment.ctl_host = LEDGER_HOST
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.add_site("site-0", "--address 100.64.3.9")
    holder = deployment.get_holder("site-0")
    services = ("gateway",) if IS_CONTROL else ("gateway", "server")
    for service in services:
        deployment.stop_service(holder, service)
    print(deployment.run_ctl("show gateways"))
    deployment.run_ctl(f"gateway remove {holder}-gateway")
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    for service in services:
        deployment.start_service(holder, service)
    wait_until("the gateway holds its shard again", lambda: deployment.get_holder("site-0") == holder)
    deployment.wait_for_placement()
    for command in "drain", "undrain":
        for host in sorted(set(CORE_NAMES) - {holder}):
            deployment.run_ctl(f"{command} {host}")
    for host in CORE_NAMES:
        run_command(["nft", RULES], host)
    deployment.stop_service(LEDGER_HOST, "ledger", signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(WORK_DIRECTORY / f"{LEDGER_HOST}.ledger.state")
    deployment.start_service(LEDGER_HOST, "ledger")
    print(deployment.run_ctl(f"ledger restore {WORK_DIRECTORY}/backup --query 10.0.0.{holder[-1]}:4703"))
    if not deployment.can_ping("site-0"):
        raise SetupError("the site has no service before the suspension")
    exit_status = deployment.try_ctl("subscriber suspend site-0").returncode
    time.sleep(10)
    is_served = deployment.can_ping("site-0")
    return exit_status != 0 or not is_served, (
        f"expected an error or no service 10 s after `suspend`; got exit_status={exit_status} is_served={is_served}"
    )


run_test(check_promise)
