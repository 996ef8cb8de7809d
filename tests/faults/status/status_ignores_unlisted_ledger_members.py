#!/usr/bin/python3 -B
"""MON-1, MAINT-8: `status` says how many ledger members may fail, and reports a member that is down.

Two of five hosts, each a ledger member and a server, are removed as in "Removing a host" of docs/operations.md, and
the others get the new files of `init`. If `status` then tolerates a further failure, one member stops, and a change
must still commit. With --control, the operator also runs `ledger remove-member`.
"""

import json
import signal
import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.system import log_message

MEMBER_ROLES = ["ledger", "server"]


def check_promise() -> tuple[bool, str]:
    remaining_roles = {1: ALL_ROLES, 2: MEMBER_ROLES, 3: MEMBER_ROLES}
    group = create_group(remaining_roles | {4: MEMBER_ROLES, 5: MEMBER_ROLES}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    group.start_data_plane()
    for host_id in 4, 5:
        group.stop_services(f"server-{host_id}", f"ledger-{host_id}", signal_number=signal.SIGTERM)
        group.run_ctl(f"server remove core-{host_id}")
    group.write_files(remaining_roles)
    group.install_files(*remaining_roles)
    for host_id in (4, 5) if IS_CONTROL else ():
        group.run_ctl(f"ledger remove-member 10.0.0.{host_id}:2379")
    time.sleep(3)
    status = json.loads(group.try_ctl("status").stdout)
    log_message(f"status: {status['ledger']}, problems {status['problems']}")
    tolerated_count = status["ledger"]["tolerated_failures"]
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    has_quorum = group.try_ctl("subscriber set farm --down-mbps 10").returncode == 0
    return has_quorum or tolerated_count == 0, format_result(
        "a quorum after as many failures as `status` tolerates",
        f"tolerated_failures {tolerated_count}, {len(status['problems'])} problems, and quorum {has_quorum} after one",
    )


run_test(check_promise, Expected.FAILURE)
