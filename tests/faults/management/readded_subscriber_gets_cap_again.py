#!/usr/bin/python3 -B
"""CAP-1, CAP-5: a used-up hard cap stays used up when a restore has lost the site's subscriber.

farm is newer than the backup, and uses up the cap of 20 MB on wan1. The group loses its ledger and is restored. The
operator adds farm again as step 4 of "Restoring a backup" says, and installs its new agent.toml on the same router with
the same modems. With --control the backup has farm.
"""

import datetime
import json
import shutil
import signal
import time

from fixture.managed_sites import format_channel
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, open_socket, wait_until

QUOTA_BYTES = 20_000_000


def get_quota(fixture):
    return fixture.get_status().get("channels", [{}])[-1].get("quota") or {}


def check_cap():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    reset_day = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=2)).day
    profile_path, backup_path = fixture.directory / "lte.toml", fixture.directory / "backup"
    profile_path.write_text(
        format_channel("wan1", quota_gb=QUOTA_BYTES / 1e9, quota_reset_day=reset_day, over_quota="off")
    )
    fixture.run_ctl(f"profile set lte {profile_path}")
    fixture.run_ctl(f"ledger backup {backup_path}")
    fixture.add_subscriber()
    fixture.run_ctl("subscriber set farm --profile lte")
    if IS_CONTROL:
        fixture.run_ctl(f"ledger backup {backup_path}")
    farm = json.loads(fixture.run_ctl("--json subscriber list"))["subscribers"][0]
    fixture.start_agent()
    wait_until("wan1 has a cap", lambda: get_quota(fixture))
    with open_socket("site") as sender:
        for _ in range(QUOTA_BYTES // 1400):
            sender.sendto(bytes(1400), ("10.1.1.1", 9))
    wait_until("the cap is used up", lambda: get_quota(fixture).get("state") == "used_up")

    for name in ("server1", "gateway"):
        fixture.stop_process(name, signal.SIGKILL)
    fixture.stop_process("ledger")
    shutil.rmtree(fixture.directory / "ledger")
    (fixture.directory / "ledger").mkdir(mode=0o700)
    fixture.start_ledger()
    time.sleep(2)
    fixture.run_ctl(f"--timeout 30 ledger restore {backup_path} --stopped 127.0.0.1")
    fixture.start_gateway()
    fixture.start_server(1)
    if not IS_CONTROL:
        fixture.run_ctl(f"subscriber add farm --address {farm['address']} --public-key {farm['public_key']}")
        fixture.run_ctl("subscriber set farm --profile lte")
    fixture.stop_process("agent")
    options = f"--interface wan0 --interface wan1 --private-key-file {fixture.site_directory}/site.key"
    (fixture.site_directory / "agent.toml").write_text(fixture.run_ctl(f"subscriber config farm {options}") + "\n")
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("wan1 has a cap", lambda: get_quota(fixture))
    time.sleep(3)
    log_message(f"{get_quota(fixture)} {fixture.summarize_status()}")
    actual = {"state": get_quota(fixture)["state"], "wan1 is up": fixture.get_status()["channels"][1]["state"] == "up"}
    return compare_values({"state": "used_up", "wan1 is up": False}, actual)


run_test(check_cap)
