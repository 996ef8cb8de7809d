#!/usr/bin/python3 -B
"""A subscriber's data cap counts only the bytes since it was first set.

A router has used up farm's cap of 20 MB. It is returned, enrolled as the new subscriber dairy as docs/enrolment.md
says, and rebooted with other modems. --control also deletes stackbond0.state.quota, which no document mentions.
"""

import datetime
import json
import time

from fixture.managed_sites import format_channel
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, open_socket, run_command, wait_until

QUOTA_BYTES = 20_000_000


def list_alerts(fixture, name):
    changes = json.loads(fixture.run_ctl(f"--json history list {name}"))["changes"]
    return [change["details"] for change in changes if "reached=" in change["details"]]


def check_count():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    fixture.add_subscriber()
    # The period ends in two days, so the cap is not paced.
    reset_day = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=2)).day
    profile_path = fixture.directory / "lte.toml"
    profile_path.write_text(
        format_channel("wan1", quota_gb=QUOTA_BYTES / 1e9, quota_reset_day=reset_day, over_quota="off")
    )
    fixture.run_ctl(f"profile set lte {profile_path}")
    fixture.run_ctl("subscriber set farm --profile lte")
    fixture.start_agent()
    wait_until("wan1 has a cap", lambda: fixture.get_status().get("channels", [{}])[-1].get("quota"))
    with open_socket("site") as sender:
        for _ in range(QUOTA_BYTES // 1400):
            sender.sendto(bytes(1400), ("10.1.1.1", 9))
    wait_until("farm's cap is used up", lambda: any("100%" in text for text in list_alerts(fixture, "farm")))
    fixture.stop_process("agent")
    fixture.run_ctl("subscriber remove farm")
    fixture.delete_site()
    fixture.create_site()

    (fixture.site_directory / "agent.toml").unlink()
    if IS_CONTROL:
        (fixture.site_directory / "stackbond0.state.quota").unlink()
    token = fixture.run_ctl("subscriber token --add dairy").splitlines()[-1].split(",")[1]
    fixture.run_ctl("subscriber set dairy --profile lte")
    options = f"--interface wan0,wan1 --directory {fixture.site_directory}"
    run_command(f"{PROGRAM_DIRECTORY}/stackbond-agent enrol {token} {options}", "site")
    fixture.start_agent()
    wait_until("wan1 has a cap", lambda: fixture.get_status().get("channels", [{}])[-1].get("quota"))
    time.sleep(4)
    rows = json.loads(fixture.run_ctl("--json subscriber usage --channels"))["channels"]
    (row,) = (row for row in rows if row["name"] == "dairy")
    log_message(f"{row} {fixture.summarize_status()}")
    actual = {
        "state": row["state"],
        "used_mb": row["used_bytes"] // 1_000_000,
        "wan1": fixture.get_status()["channels"][1]["state"],
        "alerts": list_alerts(fixture, "dairy"),
    }
    return compare_values({"state": "available", "used_mb": 0, "wan1": "up", "alerts": []}, actual)


run_test(check_count)
