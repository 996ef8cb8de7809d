#!/usr/bin/python3 -B
"""LEDGER-1, LEDGER-7, LEDGER-12: a member that starts with an unrelated disk must not replace the group's ledger.

Member 3 fails. Its replacement has once run a one-host trial, whose data directory even a purge of the package keeps.
The operator follows "Changing the members" in docs/ledger.md. With --control, the replacement's disk is empty.
"""

import shutil
import signal
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import poll_until


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    for name in ("farm", "mill", "school"):
        group.add_subscriber(name)
    group.start_data_plane()
    group.start_site("farm")
    group.wait_for_traffic("farm")
    expected = {name: row["address"] for name, row in group.read_subscribers().items()}

    # The spare host 4 runs the quick start, with its own plan, keys and certificate authority.
    trial = Group(WORK_DIRECTORY / "trial")
    trial.ctl_host_id = 4
    trial.create_ledger({4: ["ledger", "server", "gateway"]})
    trial.run_ctl("pool add 100.64.0.0/16")
    trial.add_subscriber("trial-site")
    trial.stop_services("ledger-4", signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        shutil.move(trial.get_disk(4), group.get_disk(4))

    group.stop_services("ledger-3")
    group.write_files({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 4: ["ledger"]})
    group.install_files(1, 2, 4)
    group.run_ctl("ledger remove-member 10.0.0.3:2379")
    group.start_services("ledger", 4)
    poll_until(lambda: group.list_states() == ["voter"] * 3, 20)
    print("after the start of the new member:", group.list_states())
    for role, host_id in (("ledger", 1), ("ledger", 2), ("gateway", 1), ("server", 1), ("server", 2)):
        group.stop_services(f"{role}-{host_id}", signal_number=signal.SIGTERM)
        group.start_services(role, host_id)
        time.sleep(3)
        poll_until(lambda: group.list_states() == ["voter"] * 3, 15)
        print(f"after the restart of {role}-{host_id}:", group.list_states())
    has_traffic = poll_until(lambda: group.can_ping("farm"), 10)
    result = group.try_ctl("subscriber list")
    got = (
        {name: row["address"] for name, row in group.read_subscribers().items()}
        if result.returncode == 0
        else result.stderr.strip()[:120]
    )
    print(
        "discarded disks:",
        [str(path.relative_to(WORK_DIRECTORY)) for path in sorted(WORK_DIRECTORY.glob("disk-*/replaced-*"))],
    )
    return got == expected and has_traffic, (
        f"expected the subscribers {expected} and traffic, got {got} and {'' if has_traffic else 'no '}traffic"
    )


run_test(check_promise)
