#!/usr/bin/python3 -B
"""The audit log has the client's address, and a capture has Stackbond-Missed-Packets.

A client at 172.16.2.2 asks for a capture through `web --api`. The control asks the API itself.
"""

import time

from fixture.api_host import add_token
from fixture.api_client import ApiClient
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

API_URL, RELAY_URL = "https://10.0.0.1:4706", "https://10.0.0.1:4707"


def check_relay() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.add_subscriber("farm")
    group.start_site("farm")
    group.add_namespace("office")
    files, ca_path = group.host_directory, group.host_directory / "ledger-ca.crt"
    web = [PROGRAM_DIRECTORY / "stackbondctl", "-c", files / "ctl.toml", "web"]
    web += ["--tls-certificate", files / "host.crt", "--tls-key", files / "host.key"]
    group.start_process("web", [*web, "--listen", "10.0.0.1:4706"])
    time.sleep(1)
    group.start_process("relay", [*web, "--listen", "10.0.0.1:4707", "--api", API_URL, "--api-ca-file", ca_path])
    client = ApiClient(API_URL if IS_CONTROL else RELAY_URL, add_token(group, "kim", "support"), ca_path, "office")
    wait_until("the API is ready", client.is_ready)
    response = client.send_request("POST", "/v1/subscribers/farm/capture", {"duration_s": 1})
    actual = {
        "actor": group.run_ctl("history list farm")["changes"][-1]["actor"],
        "missed_packets": response.headers.get("Stackbond-Missed-Packets"),
    }
    has_address = "172.16.2.2" in actual["actor"]
    holds, summary = compare_values({"actor": "token:kim@172.16.2.2", "missed_packets": "0"}, actual)
    return holds or (has_address and actual["missed_packets"] == "0"), summary


run_test(check_relay)
