#!/usr/bin/python3 -B
"""Once `api-token remove` has returned, no host accepts the token, and wrong tokens cause no 429 for another client."""

import collections
import concurrent.futures
import threading

from fixture.api_host import Client, add_token, start_api
from fixture.radius_group import Group
from fixture.runner import WORK_DIRECTORY, compare_values, run_test
from fixture.system import run_command

WRONG_CLIENT_COUNT = 24


def list_statuses_after_removal(group: Group) -> set[int]:
    statuses = set()
    for index in range(5):
        client = Client(add_token(group, f"user-{index}", "read"), namespace="office")
        client.wait_until_ready()
        group.run_ctl(f"api-token remove user-{index}")
        statuses.add(client.send_request("GET", "/v1/sites").status)
    return statuses


def count_busy_responses(client: Client) -> int:
    is_done = threading.Event()

    def send_wrong_tokens(index: int) -> None:
        while not is_done.is_set():
            Client(f"stranger-{index}~{'0' * 64}", client.port).send_request("GET", "/v1/sites")

    with concurrent.futures.ThreadPoolExecutor(WRONG_CLIENT_COUNT) as executor:
        executor.map(send_wrong_tokens, range(WRONG_CLIENT_COUNT))
        statuses = collections.Counter(client.send_request("GET", "/v1/pools").status for _ in range(20))
        is_done.set()
    return statuses[429]


def check_tokens() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.add_namespace("office")
    client = start_api(group, namespace="office")
    actual = {"accepted with the ledger": 200 in list_statuses_after_removal(group),
              "busy responses": count_busy_responses(start_api(group, 4707))}
    rules = "chain output { type filter hook output priority 0; tcp dport 2379 drop; }"
    run_command("nft -f -", "office", input=f"table inet fault {{ {rules}; }}")
    group.run_ctl("api-token remove billing-4706")
    actual["without the ledger"] = client.send_request("GET", "/v1/sites").status
    return compare_values({"accepted with the ledger": False, "busy responses": 0, "without the ledger": 503}, actual)


run_test(check_tokens)
