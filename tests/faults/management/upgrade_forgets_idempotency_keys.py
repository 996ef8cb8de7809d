#!/usr/bin/python3 -B
"""A retry with its Idempotency-Key changes nothing, also after an upgrade.

Under release 0.4.0 the billing system suspends farm and removes mill, each with a key. farm is resumed, and a new
customer gets the name mill. The API then restarts into this build, and the client retries both requests. With
--control, the API restarts into release 0.4.0.
"""

from fixture.api_client import ApiClient
from fixture.ledger_group import Group, Service
from fixture.restore import ALL_ROLES
from fixture.runner import (
    IS_CONTROL,
    PROGRAM_DIRECTORY,
    WORK_DIRECTORY,
    compare_values,
    get_release_program,
    run_test,
)
from fixture.system import wait_until


def start_api(group: Group, client: ApiClient) -> None:
    command = ["bash", "-c", 'cd "$0"; exec "$@"', group.directory, *group.make_ctl_command("web")]
    group.services["web"] = Service(command, group.directory / "web.log")
    wait_until("the API answers", client.is_ready)


def send_requests(client: ApiClient) -> None:
    client.fetch_json("PATCH", "/v1/subscribers/farm", {"suspended": True}, headers={"Idempotency-Key": "invoice-17"})
    client.fetch_json("DELETE", "/v1/subscribers/mill", headers={"Idempotency-Key": "cancellation-4"})


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY, get_release_program("stackbondctl", "82f11e3b").parent)
    group.create_ledger({1: ALL_ROLES})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    key = group.add_subscriber("mill")["public_key"]
    client = ApiClient("http://127.0.0.1:4706", group.run_ctl("api-token add billing --role provision")["token"])
    start_api(group, client)
    send_requests(client)
    client.fetch_json("PATCH", "/v1/subscribers/farm", {"suspended": False})
    group.run_ctl(f"subscriber add mill --public-key {key}")

    group.stop_services("web")
    if not IS_CONTROL:
        group.program_directory = PROGRAM_DIRECTORY
    start_api(group, client)
    send_requests(client)
    rows = group.read_subscribers()
    return compare_values(
        {"farm is suspended": False, "the new mill exists": True},
        {"farm is suspended": rows["farm"]["suspended"], "the new mill exists": "mill" in rows},
    )


run_test(check_promise)
