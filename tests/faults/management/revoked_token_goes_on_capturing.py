#!/usr/bin/python3 -B
"""`api-token remove` revokes a token at once, so its holder gets no packet that a site sends afterwards.

A support token starts a capture of 10 s, and is revoked 1 s later. --control starts the capture after the revocation.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fixture.api_host import Client, make_web_command
from fixture.routed_group import INTERNET_ADDRESS
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import run_command

MARKER = b"after-revocation"


def check_promise():
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement(stable_s=1)
    group.add_site("farm")
    subprocess.Popen(make_web_command(group.get_directory("core-1") / "ctl.toml", namespace="core-1"))
    client = Client(group.query_ctl("api-token add support --role support")["token"], namespace="core-1")
    client.wait_until_ready()
    if IS_CONTROL:
        group.run_ctl("api-token remove support")
    path = "/v1/subscribers/farm/capture"
    capture = ThreadPoolExecutor().submit(client.send_request, "POST", path, {"duration_s": 10})
    time.sleep(1)
    if not IS_CONTROL:
        group.run_ctl("api-token remove support")
    time.sleep(2)
    run_command(f"ping -c 5 -p {MARKER.hex()} -I stackbond0 {INTERNET_ADDRESS}", "farm")
    response = capture.result()
    has_later_packets = isinstance(response.body, bytes) and MARKER in response.body
    return not has_later_packets, format_result(
        "no packet from after the revocation", f"status {response.status}, has_later_packets={has_later_packets}"
    )


run_test(check_promise)
