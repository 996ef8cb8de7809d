#!/usr/bin/python3 -B
"""API-12, API-14: the API outlasts a restore. /v1/events then answers 410, and lists the events in their former order.

The API runs as docs/api.md starts it: by a command, since no unit has its options. The ledger is lost and restored.
With --control, the members restart with their disks.
"""

import subprocess
import time

import requests
from fixture.api_client import ApiClient
from fixture.restore import ALL_ROLES, create_group, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until


def request_status(client: ApiClient, path: str) -> int | str:
    try:
        return client.send_request("GET", path).status_code
    except requests.ConnectionError:
        return "connection refused"


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES})
    for name in "mill", "farm", "school":
        group.add_subscriber(name)
    group.start_data_plane()
    client = ApiClient("http://127.0.0.1:4707", group.run_ctl("api-token add billing --role provision")["token"])
    command = group.make_ctl_command("web --listen 127.0.0.1:4707")
    process = subprocess.Popen(command, cwd=group.directory, stderr=subprocess.PIPE, text=True)
    wait_until("the API answers", client.is_ready)
    events = client.fetch_json("GET", "/v1/events")["events"]
    event_id = events[-1]["event_id"]
    group.run_ctl("ledger backup backup")
    if IS_CONTROL:
        group.stop_services("ledger-1")
        group.start_services("ledger")
        group.wait_for_voters()
    else:
        restore_ledger(group, "backup")
    group.wait_for_data_plane()
    time.sleep(3)
    expected = {"/v1/subscribers/farm": 200, f"/v1/events?after={event_id}": 200 if IS_CONTROL else 410}
    poll_until(lambda: {path: request_status(client, path) for path in expected} == expected, 20, 1)
    if process.poll() is not None:
        log_message(f"`stackbondctl web` has exited with {process.returncode}: {process.stderr.read()}")
    statuses = [request_status(client, path) for path in expected]
    if statuses != list(expected.values()):
        return compare_values(list(expected.values()), statuses)
    times = [event["time"] for event in events]
    later_events = client.fetch_json("GET", "/v1/events?limit=2")["events"]
    later_events += client.fetch_json("GET", f"/v1/events?after={later_events[-1]['event_id']}")["events"]
    return compare_values(times, [event["time"] for event in later_events[:len(times)]])


run_test(check_promise)
