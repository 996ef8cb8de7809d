#!/usr/bin/python3 -B
"""Measures the time and the memory of `ledger backup` and `ledger restore`, with a year of usage snapshots.

Run it as root from the project's root. The members' disks are a tmpfs. A server and a gateway run, and one site is
connected.
"""

import argparse
import base64
import hashlib
import os
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/faults"))
from fixture.ledger_group import Group  # noqa: E402
from fixture.restore import ALL_ROLES, connect_site  # noqa: E402
from fixture.runner import WORK_DIRECTORY, compare_values, run_test  # noqa: E402
from fixture.system import run_command, wait_until  # noqa: E402
from fixture.usage_history import list_snapshot_dates, measure_command, write_usage_snapshot  # noqa: E402

IMPORT_SIZE = 100_000


def create_large_group(member_count: int) -> Group:
    group = Group(WORK_DIRECTORY)
    roles = {1: ALL_ROLES} | {host_id: ["ledger"] for host_id in range(2, member_count + 1)}
    group.write_files(roles)
    plan = group.directory / "group.toml"
    plan.write_text(plan.read_text().replace("100.64.0.0/14", "100.64.0.0/11"))
    run_command(f"{group.program_directory}/stackbondctl init {plan} --output-directory {group.directory}/group")
    group.install_files(*roles)
    group.start_services("ledger")
    group.run_ctl("--timeout 30 ledger bootstrap")
    group.run_ctl("pool add 100.64.0.0/11")
    return group


def import_subscribers(group: Group, count: int) -> None:
    for first_index in range(0, count, IMPORT_SIZE):
        (group.directory / "import.csv").write_text(
            "name,public_key,down_mbps,up_mbps\n"
            + "".join(
                f"site-{index},{base64.b64encode(os.urandom(32)).decode()},100,20\n"
                for index in range(first_index, min(first_index + IMPORT_SIZE, count))
            )
        )
        measure_command(group, "--timeout 120 subscriber import import.csv")


def digest_state(group: Group) -> str:
    dates = list_snapshot_dates()
    commands = ("subscriber export", f"subscriber usage --from {dates[0]} --to {dates[-1]}")
    outputs = [measure_command(group, f"--timeout 120 {command}").output for command in commands]
    return hashlib.sha256(repr(outputs).encode()).hexdigest()


def print_cost(group: Group, arguments: str) -> None:
    cost = measure_command(group, arguments)
    print(f"{arguments}: {cost.duration_s:.0f} s, {cost.peak_memory_mib} MiB, {cost.output}")


def run_benchmark(arguments: argparse.Namespace) -> tuple[bool, str]:
    signal.alarm(0)
    group = create_large_group(arguments.members)
    import_subscribers(group, arguments.count - 1)
    group.add_subscriber("farm")
    for date in list_snapshot_dates():
        write_usage_snapshot(group, date, arguments.count)
        # The hourly timer runs it.
        measure_command(group, "--timeout 120 history prune")
    group.start_data_plane()
    connect_site(group, "farm")
    for _ in range(arguments.backups):
        print_cost(group, "ledger backup backup")
    print(f"the backup has {(group.directory / 'backup').stat().st_size >> 20} MiB")
    if arguments.skips_restore:
        return True, "done"
    expected_digest = digest_state(group)
    group.erase_ledger(*group.list_hosts("ledger")[1 if arguments.keeps_member else 0:])
    print_cost(group, "ledger restore backup")
    print(f"etcd's database has {(group.get_disk(1) / 'current/member/snap/db').stat().st_size >> 20} MiB")
    wait_until("the gateway has restarted", lambda: group.services["gateway-1"].exit_statuses)
    wait_until("the site reaches the core", lambda: group.can_ping("farm"), 120)
    return compare_values(expected_digest, digest_state(group))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("count", type=int, help="of subscribers")
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--backups", type=int, default=3)
    parser.add_argument("--keep-member", dest="keeps_member", action="store_true", help="the first one keeps its data")
    parser.add_argument("--no-restore", dest="skips_restore", action="store_true")
    arguments = parser.parse_args()
    run_test(lambda: run_benchmark(arguments))


if __name__ == "__main__":
    main()
