#!/usr/bin/python3 -B
"""LEDGER-11, INSTALL-4: after `ledger backup FILE` has exited with 0, the backup is where FILE leads.

FILE is a symbolic link to a file on other storage, a named pipe with a reader, or a link to /proc/self/fd/1 like
/dev/stdout. `ledger restore` reads through each of these. A refusal is right too. With --control, FILE is the
destination itself.
"""

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.system import log_message, try_command

COMMANDS = {
    "link": 'echo outdated > remote/link; ln -s remote/link link; "$@" link',
    "pipe": 'mkfifo pipe; timeout 3 cat pipe > remote/pipe & "$@" pipe; wait',
    "stdout": 'ln -s /proc/self/fd/1 stdout; "$@" stdout | cat > remote/stdout',
}


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES})
    group.import_subscribers("home", 10)
    (group.directory / "remote").mkdir()
    lost_names = []
    for name, command in COMMANDS.items():
        script = f'"$@" remote/{name}' if IS_CONTROL else command
        backup_command = [PROGRAM_DIRECTORY / "stackbondctl", "--config", "etc-1/ctl.toml", "ledger", "backup"]
        result = try_command(["bash", "-eo", "pipefail", "-c", script, "-", *backup_command], cwd=group.directory)
        content = (group.directory / "remote" / name).read_bytes()
        log_message(f"{name}: exit status {result.returncode}; the destination begins with {content[:30]!r}")
        if result.returncode == 0 and not content.startswith(b"stackbond ledger backup"):
            lost_names.append(name)
    return compare_values({"successes without a backup": []}, {"successes without a backup": lost_names})


run_test(check_promise)
