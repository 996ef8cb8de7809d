#!/usr/bin/python3 -B
"""INSTALL-1: `stackbondctl ledger bootstrap` of the quick start creates a ledger.

The trigger is a disk whose fsync takes 2 to 40 ms, within the assumption of 100 ms. strace adds that delay to the
unchanged etcd. Each trial has a new data directory and another delay. A failed trial repeats the command after a
restart of stackbond-ledger, and then tries a write. With --control etcd runs directly, on tmpfs.
"""

import shutil

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, format_result, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, run_command, try_command

FSYNC_DELAYS_MS = [2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 36, 40]


def try_ctl(fixture, arguments):
    result = try_command(f"{PROGRAM_DIRECTORY}/stackbondctl -c {fixture.host_directory}/ctl.toml {arguments}", "core")
    log_message(f"  {arguments}: exit status {result.returncode} {result.stderr.strip()[:110]}")
    return result.returncode == 0


def check_bootstrap():
    fixture = Fixture()
    (fixture.directory / "group.toml").write_text(
        """version = 1
published_address = "192.0.2.1:4700"
subscriber_prefixes = ["100.64.0.0/16"]
hosts = [{ id = 1, name = "core-1", address = "127.0.0.1", roles = ["ledger", "server", "gateway"] }]
"""
    )
    run_command(f"cd {fixture.directory}; {PROGRAM_DIRECTORY}/stackbondctl init group.toml --output-directory group")
    data_directory, wrapper_path = fixture.directory / "ledger", fixture.directory / "etcd_with_slow_fsync"
    settings = f'data_directory = "{data_directory}"' + ("" if IS_CONTROL else f'\netcd_program = "{wrapper_path}"')
    fixture.replace_text(fixture.host_directory / "ledger.toml", "version = 1", f"version = 1\n{settings}")
    failed_delays_ms = []
    trial_count = 0
    for delay_ms in FSYNC_DELAYS_MS:
        trial_count += 1
        wrapper_path.write_text(
            f"#!/bin/sh\nexec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync "
            f'-e inject=fsync,fdatasync:delay_exit={delay_ms * 1000} etcd "$@"\n'
        )
        wrapper_path.chmod(0o755)
        data_directory.mkdir(mode=0o700)
        fixture.start_ledger()
        log_message(f"fsync_delay_ms={0 if IS_CONTROL else delay_ms}")
        if not try_ctl(fixture, "ledger bootstrap"):
            fixture.stop_process("ledger")
            fixture.start_ledger()
            try_ctl(fixture, "ledger bootstrap")
            if not try_ctl(fixture, "pool add 100.64.0.0/16"):
                failed_delays_ms.append(delay_ms)
        fixture.stop_process("ledger")
        shutil.rmtree(data_directory)
        if len(failed_delays_ms) == 3:
            break
    return (
        not failed_delays_ms,
        format_result(
            f"a ledger in each of {trial_count} trials",
            f"{len(failed_delays_ms)} without a quorum after a restart and a second bootstrap, at fsync delays "
            f"{failed_delays_ms} ms",
        ),
    )


run_test(check_bootstrap)
