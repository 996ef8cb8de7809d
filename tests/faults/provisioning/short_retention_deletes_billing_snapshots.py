#!/usr/bin/python3 -B
"""RADIUS-13: the ledger keeps 62 days of usage snapshots.

Stores the snapshots of 31 days ago and of today, then sets the address history's retention to 30 days. The control
sets 180 days.
"""

import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

DAY_S = 86400
PERIOD_DAY_COUNT = 31


def check_snapshot_retention():
    with Lab() as lab:
        now = int(time.time())
        midnight_offset_s = -(now % DAY_S) + 5
        dates = [time.strftime("%Y-%m-%d", time.gmtime(now - age * DAY_S)) for age in (PERIOD_DAY_COUNT, 0)]
        lab.run_ctl("history", "snapshot-usage", clock_offset_s=midnight_offset_s - PERIOD_DAY_COUNT * DAY_S)
        site = lab.read_topology()["sites"][0]
        lab.run_in_namespace(site["namespace"], "ping", "-c", 100, "-i", 0.01, "-s", 972, CORE_ADDRESS)
        time.sleep(2)
        lab.run_ctl("history", "snapshot-usage", clock_offset_s=midnight_offset_s)
        arguments = ("subscriber", "usage", "--from", dates[0], "--to", dates[1])
        before = lab.try_ctl(*arguments)
        print(before.stdout, before.stderr, sep="", end="")
        if before.returncode != 0 or ",100000," not in before.stdout:
            raise SetupError("the usage before the pruning is not 100000 bytes")
        print(lab.try_ctl("history", "prune", "--retention-days", 180 if IS_CONTROL else 30).stdout, end="")
        after = lab.try_ctl(*arguments)
        got = after.stdout.splitlines()[-1] if after.returncode == 0 else after.stderr.strip()
        return after.stdout == before.stdout, (
            f"expected the usage of the last {PERIOD_DAY_COUNT} days ({before.stdout.splitlines()[-1]}), "
            f"got exit status {after.returncode}: {got}"
        )


run_test(check_snapshot_retention)
