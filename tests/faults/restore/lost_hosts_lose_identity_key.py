#!/usr/bin/python3 -B
"""LEDGER-2: after the loss of every host, the saved secrets, their passphrase and a backup bring a site back unchanged.

With --control, the set-up's directory survives.
"""

import shutil
import subprocess

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, connect_site, create_group
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.system import poll_until


def run_setup_command(group: Group, arguments: str) -> int:
    return subprocess.run([PROGRAM_DIRECTORY / "stackbondctl", *arguments.split()], cwd=group.directory).returncode


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    group.add_subscriber("farm")
    connect_site(group, "farm")
    group.run_ctl("ledger backup backup")
    (group.directory / "passphrase").write_text("six words that a test has chosen\n")
    (group.directory / "wrong-passphrase").write_text("six words that a test has guessed\n")
    plan_path = "group.toml"
    if not IS_CONTROL:
        if run_setup_command(group, "init group.toml --output-directory group --passphrase-file passphrase") != 0:
            return False, "init does not save the secrets"
        (group.directory / "group/secrets.backup").rename(group.directory / "saved")
        identity_key = (group.directory / "group/secrets/identity.key").read_bytes().strip()
        if identity_key in (group.directory / "saved").read_bytes():
            return False, "the saved file has the identity key in clear"
        shutil.rmtree(group.directory / "group")
        (group.directory / plan_path).unlink()
        restoration = "secrets restore saved --output-directory group --passphrase-file"
        statuses = [run_setup_command(group, f"{restoration} {name}") for name in ("wrong-passphrase", "passphrase")]
        if statuses != [2, 0]:
            return compare_values([2, 0], statuses)
        plan_path = "group/group.toml"
    group.stop_services("server-1", "gateway-1", "ledger-1")
    for path in group.directory / "etc-1", group.get_disk(1):
        shutil.rmtree(path)
    run_setup_command(group, f"init {plan_path} --output-directory group")
    group.install_files(1)
    group.start_services("ledger")
    group.run_ctl("ledger restore backup --stopped 10.0.0.1")
    group.start_data_plane()
    return compare_values({"has traffic": True}, {"has traffic": poll_until(lambda: group.can_ping("farm"), 30)})


run_test(check_promise)
