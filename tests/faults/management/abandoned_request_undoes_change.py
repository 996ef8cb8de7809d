#!/usr/bin/python3 -B
"""A request whose client has given up never applies after a later change, although it has no Idempotency-Key.

The first API host is paused, or cut off from the ledger and from the end of its client's connection. The second host
then confirms the value that the subscriber and the profile already have.
"""

import signal
import time
from collections.abc import Callable
from functools import partial

from fixture.api_host import Client, start_api
from fixture.radius_group import Group
from fixture.runner import WORK_DIRECTORY, compare_values, run_cases
from fixture.system import run_command

FARM, PROFILE = "/v1/subscribers/farm", "/v1/profiles/rural"


def pause_host(group: Group) -> Callable[[], object]:
    group.signal_process("web-4706", signal.SIGSTOP)
    return partial(group.signal_process, "web-4706", signal.SIGCONT)


def cut_off_host(_group: Group) -> Callable[[], object]:
    chain = "chain output { type filter hook output priority 0; %s drop; }"
    for table, rule in ("ledger", "tcp dport 2379"), ("client", "tcp dport 4706 tcp flags & (fin | rst) != 0"):
        run_command("nft -f -", "office", input=f"table inet {table} {{ {chain % rule}; }}")
    return partial(run_command, "nft delete table inet ledger", "office")


def send_changes(client: Client, value: int, timeout_s: float) -> list[int]:
    bodies = {FARM: {"down_mbps": value}, PROFILE: {"text": f"batch_delay_ms = {value}"}}
    return [client.send_request("PUT", path, body, timeout_s=timeout_s).status for path, body in bodies.items()]


def check_fault(start_fault: Callable[[Group], Callable[[], object]]) -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.add_namespace("office")
    first_client = start_api(group, namespace="office", role="admin")
    second_client = start_api(group, 4707, role="admin")
    statuses = send_changes(first_client, 1, 30)
    end_fault = start_fault(group)
    send_changes(first_client, 2, 0.2)
    time.sleep(1)
    statuses += send_changes(second_client, 1, 30)
    end_fault()
    first_client.wait_until_ready()
    time.sleep(2)
    (profile,) = second_client.fetch_json("GET", "/v1/profiles")["profiles"]
    values = [second_client.fetch_json("GET", FARM)["down_mbps"], profile["text"]]
    return compare_values([201, 200, 200, 200, 1, "batch_delay_ms = 1"], statuses + values)


CASES = {
    "paused_api_applies_abandoned_request": partial(check_fault, pause_host),
    "cut_off_api_applies_abandoned_request": partial(check_fault, cut_off_host),
}

run_cases(CASES)
