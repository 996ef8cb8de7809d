#!/usr/bin/python3 -B
"""SUB-9: if `suspend` succeeds for a connected site, its traffic has stopped.

No server and no gateway can reach the ledger's client port. The ledger loses its disk and is restored, and then the
operator suspends a site.
"""

import shutil
import signal
import time
from functools import partial

from fixture.routed_group import CORE_NAMES, PLAN, Deployment
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_cases
from fixture.system import SetupError, run_command, wait_until

LEDGER_HOST = "core-4"
LEDGER_ROW = f'{{ id = 4, name = "{LEDGER_HOST}", address = "10.0.0.4", roles = ["ledger"] }},'
RULES = "table inet test { chain input { type filter hook input priority 0; tcp sport 2379 drop; }; }"


def block_ledger_access():
    for host in CORE_NAMES:
        run_command(["nft", RULES], host)


def restore_ledger(deployment, options=""):
    deployment.stop_service(LEDGER_HOST, "ledger", signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(WORK_DIRECTORY / f"{LEDGER_HOST}.ledger.state")
    deployment.start_service(LEDGER_HOST, "ledger")
    print(deployment.run_ctl(f"ledger restore {WORK_DIRECTORY}/backup {options}"))


def restore_current_backup(deployment):
    """--control leaves out the loss of the disk and the restore."""
    deployment.add_site("site-0")
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    block_ledger_access()
    if not IS_CONTROL:
        restore_ledger(deployment)


def restore_backup_with_stopped_server(deployment):
    """The server returns and owns the site, and a gateway is added. With --control it runs during the backup."""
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
    block_ledger_access()
    restore_ledger(deployment, f"--query 10.0.0.{holder[-1]}:4703")


def check_suspension(restore_backup):
    plan = PLAN.replace('"ledger", ', "").replace("},\n]", f"}},\n{LEDGER_ROW}\n]")
    deployment = Deployment(plan, (*CORE_NAMES, LEDGER_HOST))
    deployment.ctl_host = LEDGER_HOST
    deployment.start_group()
    deployment.wait_for_placement()
    restore_backup(deployment)
    if not deployment.can_ping("site-0"):
        raise SetupError("the site has no service before the suspension")
    exit_status = deployment.try_ctl("subscriber suspend site-0").returncode
    time.sleep(10)
    is_served = deployment.can_ping("site-0")
    return exit_status != 0 or not is_served, (
        f"expected an error or no service 10 s after `suspend`; got exit_status={exit_status} is_served={is_served}"
    )


CASES = {
    "suspension_ignored_after_restore": partial(check_suspension, restore_current_backup),
    "suspension_skips_server_stopped_in_backup": partial(check_suspension, restore_backup_with_stopped_server),
}
run_cases(CASES)
