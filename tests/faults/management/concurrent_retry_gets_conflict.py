#!/usr/bin/python3 -B
"""A repeat with the same Idempotency-Key returns the present state, on any number of API hosts.

A client sends a PUT with a fixed, free address to one host, and repeats it at a second host 0 to 20 ms later, as after
a timeout. It does so for 100 names. In the control, the repeat follows the first response.
"""

import collections
import concurrent.futures
import time

from fixture.api_host import Client, start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import log_message

NAME_COUNT = 100


def check_repeats() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    first_client = start_api(group)
    second_client = Client(first_client.token, start_api(group, 4707).port)
    statuses: collections.Counter[int] = collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index in range(NAME_COUNT):
            body = {"address": f"100.64.1.{index}"}
            request = ("PUT", f"/v1/subscribers/home-{index}", body, {"Idempotency-Key": f"order-{index}"})
            first = executor.submit(first_client.send_request, *request)
            if IS_CONTROL:
                first.result()
            time.sleep(0.02 * index / NAME_COUNT)
            responses = [second_client.send_request(*request), first.result()]
            for response in responses:
                statuses[response.status] += 1
                if response.status == 409 and statuses[409] == 1:
                    log_message([(entry.status, entry.body.get("id"), entry.body.get("error")) for entry in responses])
    return set(statuses) <= {200, 201}, format_result("only 200 and 201", dict(statuses))


run_test(check_repeats)
