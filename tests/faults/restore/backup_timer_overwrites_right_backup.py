#!/usr/bin/python3 -B
"""LEDGER-11, LEDGER-16: after the restore of the wrong backup, the right one still gives back every subscriber.

The group loses power and its ledger. The operator restores an outdated file of /var/lib/stackbond-backup, and starts
the services. The hourly stackbond-backup.service then runs, before the operator notices the mistake and restores
the day's file as docs/ledger.md says. With --control, the service does not run in between.
"""

import re
import time
from pathlib import Path

from fixture.restore import ALL_ROLES, create_group, restore_ledger
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.system import log_message, run_command

BACKUP_DIRECTORY = Path("/var/lib/stackbond-backup")


def run_backup_service(group, clock_prefix: str = "") -> None:
    """Runs the ExecStart lines of the packaged unit."""
    unit = next(Path("packaging").rglob("stackbond-backup.service*")).read_text()
    for line in re.findall(r"(?m)^ExecStart=(.*)$", unit):
        run_command(
            f"export PATH={PROGRAM_DIRECTORY}:$PATH STACKBOND_CTL_CONFIG={group.directory}/etc-1/ctl.toml; "
            + f"{clock_prefix} {line.replace('$$', '$').replace('%%', '%')}"
        )


def list_backups() -> list[Path]:
    return sorted(BACKUP_DIRECTORY.iterdir(), key=lambda path: path.stat().st_mtime)


def check_promise() -> tuple[bool, str]:
    run_command(f"mount -t tmpfs tmpfs /var/lib; mkdir {BACKUP_DIRECTORY}")
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.import_subscribers("old", 5)
    group.start_data_plane()
    library = run_command("ls /usr/lib/*/faketime/libfaketimeMT.so.1").split()[0]
    run_backup_service(group, f"LD_PRELOAD={library} FAKETIME=-1d FAKETIME_DONT_FAKE_MONOTONIC=1")
    group.import_subscribers("new", 5)
    run_backup_service(group)
    outdated_path, right_path = list_backups()
    expected_names = sorted(group.read_subscribers())

    group.stop_services("server-1", "gateway-1")
    group.erase_ledger()
    group.run_ctl(f"ledger restore {outdated_path} --stopped 10.0.0.1")
    group.start_data_plane()
    if not IS_CONTROL:
        run_backup_service(group)
    log_message(f"backups: {[path.name for path in list_backups()]}")
    time.sleep(1)
    restore_ledger(group, str(right_path))
    return compare_values(expected_names, sorted(group.read_subscribers()))


run_test(check_promise)
