#!/usr/bin/python3 -B
"""`secrets restore` accepts the passphrase that `init` accepted, when it is typed again.

The file of `init` was saved as UTF-8 with a byte order mark, or as UTF-16, which `subscriber import` accepts too. It is
lost with the group. `init` may also refuse it. --control saves plain UTF-8 with CRLF.
"""

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, try_command

PASSPHRASE = "correct horse battery staple"
PLAN = """version = 1
published_address = "192.0.2.1:4700"
subscriber_prefixes = ["100.64.0.0/16"]
hosts = [{ id = 1, name = "core-1", address = "127.0.0.1", roles = ["ledger", "server", "gateway"] }]
"""


def is_recoverable(encoding):
    directory = WORK_DIRECTORY / encoding
    directory.mkdir()
    (directory / "group.toml").write_text(PLAN)
    (directory / "saved.txt").write_bytes(f"{PASSPHRASE}\r\n".encode(encoding))
    (directory / "typed.txt").write_text(f"{PASSPHRASE}\n")

    def run_ctl(arguments):
        result = try_command([PROGRAM_DIRECTORY / "stackbondctl", *arguments.split()], cwd=directory)
        log_message(f"{encoding}: {arguments}: exit status {result.returncode} {result.stderr.strip()}")
        return result.returncode

    if run_ctl("init group.toml --output-directory group --passphrase-file saved.txt") != 0:
        return not IS_CONTROL
    return run_ctl("secrets restore group/secrets.backup --output-directory new --passphrase-file typed.txt") == 0


def check_passphrase():
    encodings = ["utf-8"] if IS_CONTROL else ["utf-8-sig", "utf-16"]
    return compare_values(dict.fromkeys(encodings, True), {name: is_recoverable(name) for name in encodings})


run_test(check_passphrase)
