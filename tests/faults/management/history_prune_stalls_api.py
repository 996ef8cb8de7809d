#!/usr/bin/python3 -B
"""The daily `history prune` does not interrupt the API while the ledger works.

An import of 40,000 subscribers is 402 days old, and 200,000 later changes are in the audit log. A client has read
/v1/events once. `history prune` deletes the import's records. In the control, no client has read /v1/events.
"""

import subprocess
import time

from fixture.api_host import Client, add_token, make_web_command
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, format_result, run_test
from fixture.server_group import Group
from fixture.system import SetupError, log_message, run_command, wait_until

ROW_COUNT = 40_000
LATER_IMPORT_COUNT = 5
# The API may refuse requests for this long.
MAX_OUTAGE_S = 2


def check_availability() -> tuple[bool, str]:
    # This group's ledger has no certificates, which the import's clock would find not yet valid.
    group = Group()
    group.add_servers(1)
    ctl = [PROGRAM_DIRECTORY / "stackbondctl", "-c", WORK_DIRECTORY / "ctl.toml"]
    public_key = group.run_ctl("key generate site.key")["public_key"]
    path = WORK_DIRECTORY / "sites.csv"
    for rate in range(1, LATER_IMPORT_COUNT + 2):
        rows = "".join(f"home-{index},{public_key},{rate}\n" for index in range(ROW_COUNT))
        path.write_text("name,public_key,down_mbps\n" + rows)
        prefix = ["faketime", "-m", "--exclude-monotonic", "-f", "-402d"] if rate == 1 else []
        run_command([*prefix, *ctl, "subscriber", "import", path])
    with open(WORK_DIRECTORY / "web.log", "ab") as log:
        subprocess.Popen(make_web_command(WORK_DIRECTORY / "ctl.toml"), stdout=log, stderr=log)
    billing = Client(add_token(group, "billing"))
    billing.wait_until_ready()
    if not IS_CONTROL:
        wait_until("the feed is loaded", lambda: billing.send_request("GET", "/v1/events?limit=1").status == 200)
    time.sleep(3)
    prune = subprocess.Popen([*ctl, "history", "prune"])
    failure_times, last_error, quiet_time = [], None, time.monotonic()
    while prune.poll() is None or time.monotonic() < quiet_time + 8:
        response = billing.send_request("PATCH", "/v1/subscribers/home-0", {"suspended": False})
        if response.status != 200:
            failure_times.append(time.monotonic())
            last_error = (response.status, response.body)
        if response.status != 200 or prune.poll() is None:
            quiet_time = time.monotonic()
        time.sleep(0.2)
    if prune.returncode != 0:
        raise SetupError(f"history prune exited with {prune.returncode}")
    log_message(f"{len(failure_times)} failures, the last {last_error}")
    outage_s = failure_times[-1] - failure_times[0] if failure_times else 0
    return outage_s <= MAX_OUTAGE_S, format_result(f"errors for at most {MAX_OUTAGE_S} s", f"{outage_s:.1f} s")


run_test(check_availability)
