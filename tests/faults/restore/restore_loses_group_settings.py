#!/usr/bin/python3 -B
"""LEDGER-3: with running servers, a restore must keep settings that are newer than the backup.

The settings here are the outage policy, which every server has in memory, and the history's retention. With --control,
the backup is taken after they were set.
"""

import json
import time

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, connect_site, create_group
from fixture.runner import IS_CONTROL, run_test
from fixture.system import run_command


def read_site_policy(group: Group) -> object:
    status = json.loads(run_command(f"ip netns exec farm {group.program_directory}/stackbond-agent status --json"))
    return {key: value for key, value in status.items() if "fallback" in key or "outage" in key}


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger", "server"], 3: ["ledger", "server"]})
    group.add_subscriber("farm")
    group.start_data_plane()
    connect_site(group, "farm")
    group.run_ctl("ledger backup backup")
    group.run_ctl("outage-policy set --fallback-after 60")
    group.run_ctl("history prune --retention-days 730")
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    time.sleep(5)
    print("at the site before:", read_site_policy(group))
    group.erase_ledger()
    result = group.try_ctl("ledger restore backup")
    print("restore:", result.returncode, json.loads(result.stdout), "warnings:", repr(result.stderr))
    time.sleep(3)
    group.wait_for_traffic("farm")
    time.sleep(5)
    print("at the site afterwards:", read_site_policy(group))
    delay_s = group.run_ctl("outage-policy show")["fallback_after_s"]
    day_count = group.run_ctl("history prune")["retention_days"]
    print("retention_days: set to 730, now", day_count)
    return delay_s == 60, f"expected fallback_after_s 60 after the restore, got {delay_s}"


run_test(check_promise)
