#!/usr/bin/python3 -B
"""A repeat of a successful request with its Idempotency-Key changes nothing, however many requests lie in between.

Seeded random requests go to every changing endpoint of two API processes. Some are sent to both at once, and each is
repeated at the end, after a restore. A used enrolment token stays used.
"""

import concurrent.futures
import random
from typing import Any

from fixture.api_client import DESCRIPTION, ApiClient
from fixture.managed_sites import list_differences
from fixture.radius_group import Group
from fixture.runner import PROGRAM_DIRECTORY, WORK_DIRECTORY, run_test
from fixture.system import try_command, wait_until

SUBSCRIBER, PROFILE = "/v1/subscribers/{name}", "/v1/profiles/{name}"
ENDPOINTS = [("PUT", SUBSCRIBER), ("PATCH", SUBSCRIBER), ("DELETE", SUBSCRIBER), ("POST", SUBSCRIBER + "/token"),
             ("PUT", PROFILE), ("DELETE", PROFILE)]
MEASUREMENTS = [("POST", SUBSCRIBER + "/speed-test"), ("POST", SUBSCRIBER + "/capture")]
REQUEST_COUNT = 90
Request = dict[str, Any]


def draw_request(generator: random.Random, index: int) -> Request:
    method, template = generator.choice(ENDPOINTS)
    number = generator.randrange(1, 4)
    body = {"text": f"batch_delay_ms = {number}"} if template == PROFILE else {"down_mbps": number}
    return {"method": method, "path": template.format(name="mill"), "headers": {"Idempotency-Key": f"request-{index}"},
            "body": body if method in ("PUT", "PATCH") else None}


def count_changes(group: Group) -> int:
    return len(group.run_ctl("history list")["changes"])


def is_harmless_repeat(client: ApiClient, request: Request) -> bool:
    response = client.send_request(**request)
    return response.status_code == 200 or "a later request has" in response.text


def check_random_requests(group: Group, clients: list[ApiClient]) -> dict[str, object]:
    generator = random.Random(33)
    requests = []
    double_changes = []
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        for index in range(REQUEST_COUNT):
            request = draw_request(generator, index)
            start_count = count_changes(group) if index % 5 == 0 else None
            senders = clients if start_count is not None else [generator.choice(clients)]
            if any(list(executor.map(lambda client: client.send_request(**request).ok, senders))):
                requests.append(request)
            if start_count is not None and count_changes(group) > start_count + 1:
                double_changes.append(request)
    group.run_ctl("history prune")
    group.run_ctl("ledger backup first.backup")
    requests.append({"method": "PUT", "path": "/v1/subscribers/farm", "body": {"down_mbps": 7},
                     "headers": {"Idempotency-Key": "after-the-backup"}})
    clients[0].fetch_json(**requests[-1])
    clients[0].fetch_json("PATCH", "/v1/subscribers/farm", {"down_mbps": 8})
    group.destroy_ledger()
    group.restore_ledger("first.backup")
    for client in clients:
        wait_until("the API has restarted", lambda: client.is_ready() and client.send_request("GET", "/v1/profiles").ok)
    start_count = count_changes(group)
    generator.shuffle(requests)
    refusals = [request for request in requests if not is_harmless_repeat(generator.choice(clients), request)]
    return {
        "every endpoint succeeds": len({(request["method"], request["path"]) for request in requests}) == 7,
        "concurrent repeats": double_changes or True,
        "late repeats": refusals or True,
        "late repeats change nothing": count_changes(group) == start_count,
    }


def check_used_token(group: Group, client: ApiClient) -> dict[str, object]:
    def enrol_router(token: str, name: str) -> str:
        arguments = ["enrol", token, "--interface", "wan0", "--directory", WORK_DIRECTORY / name]
        return try_command([PROGRAM_DIRECTORY / "stackbond-agent", *arguments], "farm").stderr

    group.add_namespace("farm")
    client.fetch_json("PUT", "/v1/subscribers/farm", {})
    request: Request = {"method": "POST", "path": "/v1/subscribers/farm/token", "headers": {"Idempotency-Key": "order"}}
    token = client.fetch_json(**request)
    enrol_router(token["token"], "first")
    for index in range(20):
        client.fetch_json("PATCH", "/v1/subscribers/farm", {"up_mbps": 1}, headers={"Idempotency-Key": str(index)})
    return {
        "the same token": client.fetch_json(**request) == token,
        "the token stays used": "used_token" in enrol_router(token["token"], "second"),
    }


def check_profile_conditions(client: ApiClient) -> dict[str, object]:
    def send_change(method: str, text: str, **headers: str) -> int:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        return client.send_request(method, "/v1/profiles/lte", {"text": text}, headers=headers).status_code

    statuses = [send_change("PUT", "", if_none_match="*", idempotency_key="a")]
    tag = client.send_request("GET", "/v1/profiles/lte").headers.get("ETag", "")
    statuses += [send_change("PUT", "#", if_none_match="*"), send_change("PUT", "#", idempotency_key="a"),
                 send_change("PUT", "#", if_match=tag), send_change("PUT", "##", if_match=tag),
                 send_change("DELETE", "", if_match=tag)]
    return {"a profile's conditions": statuses == [200, 412, 422, 200, 412, 412] or statuses}


def check_profile_versions(client: ApiClient) -> dict[str, object]:
    first, second = {"text": "#", "version": 1}, {"text": "##", "version": 1}
    bodies = first, second, first, second
    statuses = [client.send_request("PUT", "/v1/profiles/rural", body).status_code for body in bodies]
    text = client.fetch_json("GET", "/v1/profiles/rural")["text"]
    client.fetch_json("DELETE", "/v1/profiles/rural")
    return {"a stale version": (statuses, text.strip()) == ([200, 200, 409, 200], "##") or (statuses, text)}


def check_retries() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    token = group.run_ctl("api-token add billing --role admin")["token"]
    clients = []
    for address in ("127.0.0.1:4706", "127.0.0.1:4707"):
        ctl = [PROGRAM_DIRECTORY / "stackbondctl", "-c", group.host_directory / "ctl.toml"]
        group.start_process(f"web-{address}", [*ctl, "web", "--listen", address])
        clients.append(ApiClient(f"http://{address}", token))
        wait_until("the API is ready", clients[-1].is_ready)
    described = {(method.upper(), path) for path, methods in DESCRIPTION["paths"].items() for method in methods}
    actual: dict[str, object] = {
        "no other endpoint": {entry for entry in described if entry[0] != "GET"} == {*ENDPOINTS, *MEASUREMENTS}}
    actual |= check_used_token(group, clients[0]) | check_profile_conditions(clients[0])
    actual |= check_random_requests(group, clients) | check_profile_versions(clients[0])
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_retries)
