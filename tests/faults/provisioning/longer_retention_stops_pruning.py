#!/usr/bin/python3 -B
"""The ledger keeps the usage snapshots of the last 62 days, and of each month's first day.

The operator raises the retention from 400 days to 730. The timers' commands then run on 70 further days, whose dates
come from libfaketime. With --control, the retention stays at 400 days.
"""

import datetime
import json

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import log_message, run_command, try_command

DAY_COUNT = 70
DAILY_SNAPSHOT_DAY_COUNT = 62


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES})
    group.import_subscribers("home", 10)
    dates = [datetime.date.today() + datetime.timedelta(1 + index) for index in range(DAY_COUNT)]
    library = run_command("ls /usr/lib/*/faketime/libfaketimeMT.so.1").split()[0]

    def run_ctl_at(date: datetime.date, arguments: str) -> dict:
        variables = f"LD_PRELOAD={library}", f"FAKETIME=@{date} 00:00:05", "FAKETIME_DONT_FAKE_MONOTONIC=1"
        command = ["env", *variables, *group.make_ctl_command(arguments)]
        return json.loads(run_command(command, cwd=group.directory))

    run_ctl_at(dates[0], "history prune")
    run_ctl_at(dates[0], f"history prune --retention-days {400 if IS_CONTROL else 730}")
    deleted_count = 0
    for date in dates:
        run_ctl_at(date, "history snapshot-usage")
        deleted_count += run_ctl_at(date, "history prune")["deleted"]
    log_message(f"`history prune` has deleted {deleted_count} records")
    expired_dates = [date for date in dates[1:-1 - DAILY_SNAPSHOT_DAY_COUNT] if date.day != 1]
    commands = {str(date): group.make_ctl_command(f"subscriber usage --from {date}") for date in expired_dates}
    kept_dates = [date for date in commands if try_command(commands[date], cwd=group.directory).returncode == 0]
    return compare_values({"expired daily snapshots": []}, {"expired daily snapshots": kept_dates})


run_test(check_promise)
