#!/usr/bin/python3 -B
"""LEDGER-5: a repeat of an interrupted or failed restore continues it, and prints its result.

The first command is killed while it writes. The second times out at its last step, because etcd opens its database
slowly, as it does with 400,000 subscribers. With --control, neither runs.
"""

import shutil
import subprocess

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, wait_until

SUBSCRIBER_COUNT = 12_000


def read_key_version(group: Group, port: int) -> str:
    """Returns the cluster and the revision of the first subscriber's audit record, or "" without it."""
    files = group.directory / "etc-1"
    output = subprocess.run(
        f"etcdctl --cacert {files}/ledger-ca.crt --cert {files}/host.crt --key {files}/host.key --command-timeout 1s "
        f"--endpoints https://10.0.0.1:{port} get --write-out fields /stackbond/v1/history/changes/site0/ --prefix "
        "--limit 1".split(),
        capture_output=True,
        text=True,
    ).stdout
    lines = [line for line in output.splitlines() if line.startswith(('"ClusterID"', '"ModRevision"'))]
    return " ".join(lines) if len(lines) == 2 else ""


def hold_opening(group: Group) -> None:
    """Makes etcd wait before it serves the client port, while the file "hold" exists."""
    script = group.directory / "slow-etcd"
    script.write_text(
        f'#!/bin/bash\nwhile [[ -e {group.directory}/hold && "$*" = *listen-client-urls=https://10.0.0.1:2379* ]]; '
        f'do sleep 0.1; done\nexec {shutil.which("etcd")} "$@"\n'
    )
    script.chmod(0o700)
    config = group.directory / "etc-1/ledger.toml"
    config.write_text(f'etcd_program = "{script}"\n{config.read_text()}')
    (group.directory / "hold").touch()


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES})
    group.import_subscribers("site", SUBSCRIBER_COUNT)
    expected_rows = group.read_subscribers()
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        hold_opening(group)
    group.erase_ledger()
    first_version = ""
    if not IS_CONTROL:
        restore = subprocess.Popen(group.make_ctl_command("ledger restore backup"), cwd=group.directory)
        wait_until("the restore has written a key", lambda: read_key_version(group, 2382), 40, 0.01)
        restore.kill()
        restore.wait()
        first_version = read_key_version(group, 2382)
        result = group.try_ctl("--timeout 5 ledger restore backup")
        if "is in the state starting" not in result.stderr:
            raise SetupError(f"the second restore has not timed out at its last step: {result.stderr}")
        (group.directory / "hold").unlink()
        group.wait_for_voters()
    result = group.try_ctl("ledger restore backup")
    print(result.stdout, result.stderr)
    return compare_values(
        {"exit status": 0, "is resumed": True, "has all subscribers": True, "further exit status": 1},
        {
            "exit status": result.returncode,
            "is resumed": IS_CONTROL or first_version == read_key_version(group, 2379),
            "has all subscribers": group.read_subscribers() == expected_rows,
            "further exit status": group.try_ctl("ledger restore backup").returncode,
        },
    )


run_test(check_promise)
