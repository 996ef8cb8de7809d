#!/usr/bin/python3 -B
"""A request whose client has closed the connection never undoes a later change (docs/api.md).

The request passes `stackbondctl web --api`, and the API host behind it pauses for 2.5 s. The client gives up its
suspension after 1 s. A second API host then confirms that the subscriber is not suspended. --control sends the
suspension directly to the paused host.
"""

import signal
import time

from fixture.api_host import Client, make_web_command, start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test

FARM = "/v1/subscribers/farm"
# The address of the host's certificate.
API_ADDRESS = "10.0.0.1"


def check_promise():
    group = Group(WORK_DIRECTORY)
    second_client = start_api(group, 4707)
    files = group.host_directory
    tls_options = ["--tls-certificate", files / "host.crt", "--tls-key", files / "host.key"]
    group.start_process("api", [*make_web_command(files / "ctl.toml")[:-1], "0.0.0.0:4706", *tls_options])
    relay_options = ["--api", f"https://{API_ADDRESS}:4706", "--api-ca-file", files / "ledger-ca.crt"]
    relay_command = [PROGRAM_DIRECTORY / "stackbondctl", "web", *relay_options, "--listen", "127.0.0.1:4708"]
    group.start_process("relay", relay_command)
    client = Client(second_client.token, 4708)
    if IS_CONTROL:
        client = Client(second_client.token, 4706, ca_path=files / "ledger-ca.crt")
    client.wait_until_ready()
    client.fetch_json("PUT", FARM, {})
    group.signal_process("api", signal.SIGSTOP)
    statuses = [client.send_request("PATCH", FARM, {"suspended": True}, timeout_s=1).status]
    statuses.append(second_client.send_request("PATCH", FARM, {"suspended": False}).status)
    time.sleep(1.5)
    group.signal_process("api", signal.SIGCONT)
    time.sleep(3)
    actual = {"statuses": statuses, "suspended": second_client.fetch_json("GET", FARM)["suspended"]}
    return compare_values({"statuses": [0, 200], "suspended": False}, actual)


run_test(check_promise)
