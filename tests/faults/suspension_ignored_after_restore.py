#!/usr/bin/python3 -B
"""SUB-9: if `suspend` succeeds for a connected site, its traffic has stopped.

No server and no gateway can reach the ledger's client port. The ledger loses its disk and is restored, and then the
operator suspends a site. --control leaves out the loss of the disk and the restore.
"""

import shutil
import signal
import time

from fixture.routed_group import CORE_NAMES, PLAN, Deployment
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError, run_command

LEDGER_HOST = "core-4"
LEDGER_ROW = f'{{ id = 4, name = "{LEDGER_HOST}", address = "10.0.0.4", roles = ["ledger"] }},'
RULES = "table inet test { chain input { type filter hook input priority 0; tcp sport 2379 drop; }; }"


def check_promise():
    plan = PLAN.replace('"ledger", ', "").replace("},\n]", f"}},\n{LEDGER_ROW}\n]")
    deployment = Deployment(plan, (*CORE_NAMES, LEDGER_HOST))
    deployment.ctl_host = LEDGER_HOST
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.add_site("site-0")
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    for host in CORE_NAMES:
        run_command(["nft", RULES], host)
    if not IS_CONTROL:
        deployment.stop_service(LEDGER_HOST, "ledger", signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(WORK_DIRECTORY / f"{LEDGER_HOST}.ledger.state")
        deployment.start_service(LEDGER_HOST, "ledger")
        print(deployment.run_ctl(f"ledger restore {WORK_DIRECTORY}/backup"))
    if not deployment.can_ping("site-0"):
        raise SetupError("the site has no service before the suspension")
    exit_status = deployment.try_ctl("subscriber suspend site-0").returncode
    time.sleep(10)
    is_served = deployment.can_ping("site-0")
    return exit_status != 0 or not is_served, (
        f"expected an error or no service 10 s after `suspend`; got exit_status={exit_status} is_served={is_served}"
    )


run_test(check_promise)
