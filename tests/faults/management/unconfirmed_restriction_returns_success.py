#!/usr/bin/python3 -B
"""A restriction or rate plan is in effect, or its response says that it is unconfirmed.

The three servers cannot reach the ledger's client port; the API and the gateway can. The API restricts the subscriber,
and so does `subscriber restrict`. With --rate they set 1 Mbit/s instead. The control has no filter.
"""

import subprocess
import sys
import time

from fixture.api_host import Client, add_token, make_web_command
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import log_message, run_command

USES_RATE = "--rate" in sys.argv
DELAY_S = 60


def check_restriction() -> tuple[bool, str]:
    group = Group()
    group.add_servers(3, restricted_prefixes=["198.18.0.80/32"])
    site = group.connect_sites(1)[0]
    with open(WORK_DIRECTORY / "web.log", "ab") as log:
        subprocess.Popen(make_web_command(WORK_DIRECTORY / "ctl.toml"), stdout=log, stderr=log)
    billing = Client(add_token(group, "billing"))
    billing.wait_until_ready()
    owner = group.find_owner(site)
    for server in [] if IS_CONTROL else group.servers:
        rules = "chain output { type filter hook output priority 0; tcp dport 2379 drop; }"
        run_command("nft -f -", server.namespace, input=f"table inet fault {{ {rules}; }}")
    time.sleep(3)
    body = {"down_mbps": 1, "up_mbps": 1} if USES_RATE else {"restricted": True}
    response = billing.send_request("PATCH", f"/v1/subscribers/{site.name}", body)
    arguments = f"set {site.name} --down-mbps 1 --up-mbps 1" if USES_RATE else f"restrict {site.name}"
    command = group.try_ctl(f"subscriber {arguments}")
    log_message(f"PATCH: {response.status} {response.body.get('warnings')}")
    log_message(f"command: {command.returncode} {command.stderr!r}")
    for _ in range(3 if IS_CONTROL else DELAY_S):
        site.has_service()
        time.sleep(1)
    streams = [Stream(site, direction, 1000) for direction in ("up", "down")]
    time.sleep(8)
    results = finish_streams(streams, settle_s=0.5)
    rates_mbps = [round((result["sent"] - result["missing"]) * 8000 / 8e6, 1) for result in results]
    bundle = site.get_bundle()
    log_message(f"owner: {owner.name}, then {bundle['owner']}; diagnosis: {bundle['diagnosis']}")
    log_message(f"status: {group.try_ctl('status').stdout}")
    max_rate_mbps = 2 if USES_RATE else 0
    is_confirmed = response.status == 200 or command.returncode == 0
    return not is_confirmed or max(rates_mbps) <= max_rate_mbps, format_result(
        f"at most {max_rate_mbps} Mbit/s to an unlisted address, or 202 and exit status 1",
        f"{rates_mbps} Mbit/s up and down of 8 offered, after {response.status} and exit status {command.returncode}",
    )


run_test(check_restriction)
