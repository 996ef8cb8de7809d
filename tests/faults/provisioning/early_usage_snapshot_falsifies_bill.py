#!/usr/bin/python3 -B
"""RADIUS-12, RADIUS-13: `subscriber usage` reports midnight to midnight, or warns.

The usage timer runs once on a host whose clock is a day ahead. Traffic follows, and the timer runs again at the true
midnight. faketime sets the clock of each command. With --control, the first of these runs has the correct clock.
"""

import datetime
import json
import time

from fixture.ledger_group import CORE_ADDRESS, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import run_command, try_command


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)

    def make_command(clock: str, arguments: str) -> list[object]:
        return ["faketime", "--exclude-monotonic", "-f", f"@{clock}", *group.make_ctl_command(arguments)]

    today = datetime.date.today()
    tomorrow = today + datetime.timedelta(days=1)
    group.create_ledger({1: ["ledger", "server", "gateway"]})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    group.start_data_plane()
    group.start_site("farm")
    group.wait_for_traffic("farm")
    time.sleep(1)
    for clock in f"{today} 00:00:01", f"{today if IS_CONTROL else tomorrow} 00:01:00":
        run_command(make_command(clock, "history snapshot-usage"), cwd=WORK_DIRECTORY)
    run_command(f"ping -q -f -c 200 -s 972 -I stackbond0 {CORE_ADDRESS}", "farm")
    time.sleep(1)
    print(run_command(make_command(f"{tomorrow} 00:00:01", "history snapshot-usage"), cwd=WORK_DIRECTORY))
    arguments = f"subscriber usage --from {today} --to {tomorrow}"
    result = try_command(make_command(f"{tomorrow} 09:00:00", arguments), cwd=WORK_DIRECTORY)
    byte_count = json.loads(result.stdout)["usage"][0]["up_bytes"]
    return byte_count == 200_000 or bool(result.stderr), (
        f"expected: up_bytes 200000, or a warning; got: {byte_count} and the warnings {result.stderr!r}"
    )


run_test(check_promise)
