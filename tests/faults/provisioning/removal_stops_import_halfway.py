#!/usr/bin/python3 -B
"""SUB-12: an import with an error changes nothing. SUB-1: any number of commands may run at once.

The operator exports the subscribers, changes every rate plan and imports the file. Another command removes the last
row's subscriber after the first row is written. With --control, that command suspends the subscriber.
"""

import csv
import io
import subprocess

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import SetupError, run_command, wait_until

ROW_COUNT = 20000


def export_rows(group: Group) -> list[dict[str, str]]:
    command = [word for word in group.make_ctl_command("subscriber export") if word != "--json"]
    return list(csv.DictReader(io.StringIO(run_command(command, cwd=group.directory))))


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.import_subscribers("site", ROW_COUNT)
    rows = export_rows(group)
    with open(group.directory / "plans.csv", "w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(row | {"down_mbps": "50"} for row in rows)
    command = group.make_ctl_command("subscriber import plans.csv")
    process = subprocess.Popen(command, cwd=group.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    wait_until("the first row is written", lambda: len(group.run_ctl("history list site0")["changes"]) > 1, 40, 0.01)
    group.run_ctl(f"subscriber {'suspend' if IS_CONTROL else 'remove'} {rows[-1]['name']}")
    if process.poll() is not None:
        raise SetupError("the import ended before the other command")
    print(*process.communicate())
    changed_count = sum(row["down_mbps"] == "50" for row in export_rows(group))
    holds = process.returncode == 0 or changed_count == 0
    return holds, format_result(
        "exit status 0, or no changed row", f"exit status {process.returncode}, {changed_count} changed rows"
    )


run_test(check_promise)
