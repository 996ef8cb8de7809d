#!/usr/bin/python3 -B
"""A channel with over_quota = "off" sends nothing, and a suspended subscriber never falls back.

The group is healthy, and its outage policy is 5 s. A site's only uplink has a cap of 10 MB, which a LAN host uses up.
The operator then suspends the subscriber. --control has the policy `never`.
"""

import time

from fixture.capped_site import download_bytes, get_next_day_of_month
from fixture.managed_sites import format_channel
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture
from fixture.system import log_message, run_command, wait_until

QUOTA_BYTES = 10_000_000
DOWNLOAD_BYTES = 50_000_000


def download_to_lan(byte_count):
    return download_bytes("lan", byte_count, INTERNET_ADDRESSES[4], "internet")


def check_cap():
    keys = {"quota_gb": QUOTA_BYTES / 1e9, "quota_reset_day": get_next_day_of_month(), "over_quota": "off"}
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    run_command("tc qdisc add dev modem0 root tbf rate 80mbit burst 64k latency 50ms", "isp")
    fixture.start_group()
    fixture.add_subscriber(uplink_count=1)
    fixture.run_ctl(f"outage-policy set --fallback-after {'never' if IS_CONTROL else 5}")
    (fixture.directory / "lte.toml").write_text(format_channel("wan0", **keys))
    fixture.run_ctl(f"profile set lte {fixture.directory}/lte.toml")
    fixture.run_ctl("subscriber set farm --profile lte")
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("the profile is applied", lambda: fixture.get_status()["profile"]["version"] == 1)
    time.sleep(3)
    download_to_lan(2 * QUOTA_BYTES)
    wait_until("the cap is used up", lambda: fixture.get_status()["channels"][0]["quota"]["state"] == "used_up", 10)
    time.sleep(10)
    capped_bytes = download_to_lan(DOWNLOAD_BYTES)
    log_message(fixture.run_ctl("subscriber suspend farm"))
    time.sleep(30)
    suspended_bytes = download_to_lan(DOWNLOAD_BYTES)
    status = fixture.get_status()
    quota = status["channels"][0]["quota"]
    return capped_bytes == suspended_bytes == 0, format_result(
        "the LAN downloads 0 bytes over the used-up cap, and 0 bytes 30 s after the suspension",
        f"{capped_bytes} and {suspended_bytes} bytes; lan_route={status['lan_route']}; {quota}",
    )


run_test(check_cap)
