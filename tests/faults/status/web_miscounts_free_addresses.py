#!/usr/bin/python3 -B
"""`status`, /v1/status and the alerts' metrics show the same problems and the same free addresses.

The ordinary pool has 13 addresses, of which one is bound. While `stackbondctl web` runs, 12 subscribers get an address
of a --manual pool. With --control, that pool is an ordinary one too.
"""

import json
import re
import subprocess
import time

from fixture.api_client import ApiClient
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until

SUBSCRIBER_COUNT = 12
OBSERVATION_S = 30


def summarize_status(status) -> tuple[int, bool]:
    """Returns the free addresses, and whether the problem no_free_address is listed."""
    addresses = status["addresses"]
    return addresses["capacity"] - addresses["bound"], "no_free_address" in [row["code"] for row in status["problems"]]


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"]}, "100.64.0.0/28")
    group.run_ctl(f"pool add 203.0.113.0/26 --name public {'' if IS_CONTROL else '--manual'}")
    group.add_subscriber("farm")
    group.start_data_plane()
    client = ApiClient("http://127.0.0.1:4706", group.run_ctl("api-token add desk --role read")["token"])
    time.sleep(5)
    subprocess.Popen(group.make_ctl_command("web"), cwd=group.directory, stderr=subprocess.DEVNULL)
    wait_until("the API answers", client.is_ready)
    time.sleep(2)
    for index in range(SUBSCRIBER_COUNT):
        group.add_subscriber(f"business{index}", "--pool public")
    time.sleep(OBSERVATION_S)
    expected = summarize_status(json.loads(group.try_ctl("status").stdout))
    metrics = client.send_request("GET", "/metrics").text
    free_count = int(re.search(r"(?m)^stackbond_group_free_addresses (\S+)", metrics)[1])
    actual = {
        "/v1/status": summarize_status(client.fetch_json("GET", "/v1/status")),
        "/metrics": (free_count, 'code="no_free_address"' in metrics),
    }
    return compare_values(dict.fromkeys(actual, expected), actual)


run_test(check_promise)
