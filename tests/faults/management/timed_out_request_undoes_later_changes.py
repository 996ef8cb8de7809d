#!/usr/bin/python3 -B
"""With an Idempotency-Key, an immediate retry at another host is safe, and a confirmed change stays.

Eight clients change one subscriber each at the first API host, which then loses the ledger for 4 s. Each client's last
request times out after 1 s, and its retry succeeds at the second host. The client makes eight more changes there, and
repeats nothing else. In the control, the clients change hosts without a fault.
"""

import concurrent.futures
import itertools
import threading
import time

from fixture.api_host import Client, start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import run_command

NAMES = [f"home-{index}" for index in range(8)]
LATER_CHANGE_COUNT = 8


def check_timed_out_requests() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.add_namespace("office")
    first_client = start_api(group, namespace="office")
    second_client = Client(first_client.token, start_api(group, 4707).port)
    changes_host = threading.Event()

    def change_subscriber(name: str) -> float:
        """Returns the last confirmed down_mbps."""
        requests = (
            ("PUT", f"/v1/subscribers/{name}", {"down_mbps": rate}, {"Idempotency-Key": f"plan-{rate}"})
            for rate in itertools.count(1)
        )
        for request in requests:
            if changes_host.is_set() or first_client.send_request(*request, timeout_s=1).status not in (200, 201):
                break
        for request in [request, *itertools.islice(requests, LATER_CHANGE_COUNT)]:
            result = second_client.fetch_json(*request)
        return result["down_mbps"]

    with concurrent.futures.ThreadPoolExecutor(len(NAMES)) as executor:
        results = executor.map(change_subscriber, NAMES)
        time.sleep(2)
        if IS_CONTROL:
            changes_host.set()
        else:
            rules = "chain output { type filter hook output priority 0; tcp dport 2379 drop; }"
            run_command("nft -f -", "office", input=f"table inet fault {{ {rules}; }}")
            time.sleep(4)
            run_command("nft delete table inet fault", "office")
        expected = list(results)
    time.sleep(12)
    actual = [second_client.fetch_json("GET", f"/v1/subscribers/{name}")["down_mbps"] for name in NAMES]
    return compare_values(expected, actual)


run_test(check_timed_out_requests)
