#!/usr/bin/python3 -B
"""From a host without keys, a client of the API creates, enrols, changes, restricts, bills and removes a subscriber.

Each role may do only what the OpenAPI file says, the audit log names the token, a retry is safe, and bad input gets a
4xx that names its cause. A restore keeps the tokens and their revocations.
"""

import concurrent.futures

from fixture.api_client import DESCRIPTION, ApiClient
from fixture.managed_sites import list_differences
from fixture.radius_group import Group
from fixture.runner import PROGRAM_DIRECTORY, WORK_DIRECTORY, run_test
from fixture.system import poll_until, run_command, try_command, wait_until

URL = "https://10.0.0.1:4706"
FARM = "/v1/subscribers/farm"
PORTAL_ADDRESS = "198.18.0.80"
PASSWORD = "0123456789abcdef"
ROLES = ["read", "support", "provision", "admin"]
JSON_TYPE = {"Content-Type": "application/json"}
# The method, the path, the options of the request, the status and a part of the message.
BAD_REQUESTS = [
    ("PUT", FARM, {"data": "{", "headers": JSON_TYPE}, 400, "not JSON"),
    ("PUT", FARM, {"data": "[" * 60_000, "headers": JSON_TYPE}, 400, "not JSON"),
    ("PUT", FARM, {"data": b'{"profile": "\xe9"}', "headers": JSON_TYPE}, 400, "UTF-8"),
    ("PUT", FARM, {"data": "down_mbps=5"}, 415, "application/json"),
    ("PUT", FARM, {}, 400, "JSON object"),
    ("PUT", FARM, {"data": " " * 5_000_000, "headers": JSON_TYPE}, 413, "65536"),
    ("PUT", FARM, {"data": iter([b" " * 50_000] * 4), "headers": JSON_TYPE}, 413, "65536"),
    ("GET", FARM, {"headers": {"X-Padding": "x" * 20_000}}, 431, "16384"),
    ("PATCH", FARM, {"body": {"down_mpbs": 5}}, 400, 'unknown field "down_mpbs"'),
    ("PATCH", FARM, {"body": {"down_mbps": "fast"}}, 400, "down_mbps: expected a number"),
    ("PATCH", FARM, {"body": {"address": "100.64.0.256"}}, 400, "address: invalid"),
    ("PATCH", FARM, {"body": {"address": "100.65.0.9"}}, 409, "not a usable address"),
    ("PATCH", FARM, {"body": {"profile": "absent"}}, 409, "no profile is named absent"),
    ("PATCH", FARM, {"body": {}, "headers": {"If-Match": '"old"'}}, 412, "If-Match"),
    ("PUT", FARM, {"body": {}, "headers": {"If-None-Match": "*"}}, 412, "exists"),
    ("PATCH", "/v1/subscribers/mill", {"body": {}}, 404, "no subscriber is named mill"),
    ("PUT", "/v1/subscribers/a%20b", {"body": {}}, 400, "invalid subscriber name"),
    ("POST", FARM, {"body": {}}, 405, "PATCH"),
    ("POST", FARM + "/token", {"body": {"valid_days": 0}}, 400, "valid_days"),
    ("GET", "/v1/subscribers?limit=10001", {}, 400, "limit"),
    ("GET", "/v1/sites?status=offline", {}, 400, 'unknown query parameter "status"'),
    ("GET", "/v1/usage?from=March", {}, 400, "March"),
    ("GET", "/v1/events?after=7", {}, 400, "event_id"),
    ("DELETE", "/v1/profiles/lte", {"headers": {"Idempotency-Key": "7" * 256}}, 400, "exceeds 255"),
    ("PUT", "/v1/profiles/lte", {"body": {"text": "server = 'x:1'"}}, 400, "only agent.toml may set it"),
]


class PortalGroup(Group):
    PLAN = Group.PLAN + f'restricted_prefixes = ["{PORTAL_ADDRESS}/32"]\n'


def can_reach(address: str) -> bool:
    return try_command(f"ping -c 1 -W 0.3 -I stackbond0 {address}", "farm").returncode == 0


def enrol_farm(group: Group, billing: ApiClient) -> dict[str, object]:
    body = {"down_mbps": 100, "labels": {"account": "ACME/0042 <b>Åre</b>"}}
    responses = [billing.send_request("PUT", FARM, body) for _ in range(2)]
    tokens = [billing.fetch_json("POST", FARM + "/token", headers={"Idempotency-Key": "order-7"}) for _ in range(2)]
    group.add_namespace("farm")
    agent, directory = PROGRAM_DIRECTORY / "stackbond-agent", WORK_DIRECTORY / "farm"
    run_command([agent, "enrol", tokens[1]["token"], "--interface", "wan0", "--directory", directory], "farm")
    group.start_process("agent", ["ip", "netns", "exec", "farm", agent, "--config", directory / "agent.toml"])
    return {
        "created once": [response.status_code for response in responses] == [201, 200],
        "labels stay text": responses[1].json()["labels"] == body["labels"],
        "a retry returns the same token": tokens[0] == tokens[1],
        "enrolled": poll_until(lambda: can_reach("198.18.0.1"), 15),
    }


def change_farm(group: Group, billing: ApiClient) -> dict[str, object]:
    first = {"body": {"down_mbps": 50}, "headers": {"Idempotency-Key": "plan-1"}}
    first["headers"]["If-Match"] = billing.send_request("GET", FARM).headers["ETag"]
    billing.fetch_json("PATCH", FARM, **first)
    billing.fetch_json("PATCH", FARM, {"down_mbps": 20.5})
    actual = {"a late retry changes nothing": billing.fetch_json("PATCH", FARM, **first)["down_mbps"] == 20.5}
    actual["a reused key"] = billing.send_request("PATCH", FARM, {}, headers=first["headers"]).status_code == 422
    subscriber = billing.fetch_json("GET", FARM)
    actual["as in the command"] = subscriber == group.get_subscriber("farm")
    actual["a response is a valid body"] = billing.fetch_json("PUT", FARM, subscriber) == subscriber | {"warnings": []}
    billing.fetch_json("PATCH", FARM, {"restricted": True})
    actual["restricted"] = poll_until(lambda: not can_reach("198.18.0.1"), 5) and can_reach(PORTAL_ADDRESS)
    billing.fetch_json("PATCH", FARM, {"restricted": False})
    actual["unrestricted"] = poll_until(lambda: can_reach("198.18.0.1"), 5)
    start_bytes = billing.fetch_json("GET", "/v1/usage?name=farm")["usage"][0]["up_bytes"]
    run_command("ping -c 10 -i 0.01 -s 972 -I stackbond0 198.18.0.1", "farm")
    actual["billed"] = billing.fetch_json("GET", "/v1/usage")["usage"][0]["up_bytes"] - start_bytes == 10_000
    return actual


def check_roles(clients: dict[str, ApiClient]) -> dict[str, object]:
    wrong_results = []
    for template, operations in DESCRIPTION["paths"].items():
        for method, operation in operations.items():
            for role, client in clients.items():
                # A permitted request then fails in another way, or changes nothing.
                response = client.send_request(method.upper(), template.format(name="absent", id=1), {"absent": 1})
                if (response.status_code == 403) != (ROLES.index(role) < ROLES.index(operation["x-role"])):
                    wrong_results.append((role, method, template, response.status_code))
    for method, path, options, status, message in BAD_REQUESTS:
        response = clients["admin"].send_request(method, path, **options)
        if response.status_code != status or message not in response.json()["error"]:
            wrong_results.append((method, path, response.status_code, response.text))
    capture = clients["support"].send_request("POST", FARM + "/capture", {"duration_s": 1})
    return {"roles and errors": wrong_results or True, "capture": capture.content.startswith(b"\x0a\x0d\x0d\x0a")}


def add_concurrently(token: str) -> bool:
    """Two clients add each name, and all ask for one address."""

    def add_subscriber(index: int) -> int:
        client = ApiClient(URL, token, WORK_DIRECTORY / "hosts/core-1/ledger-ca.crt")
        body = {"address": "100.64.7.7"} if index >= 32 else {}
        return client.send_request("PUT", f"/v1/subscribers/home-{index // 2}", body).status_code

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(add_subscriber, range(40)))
    return sorted(statuses[:32]) == [200] * 16 + [201] * 16 and sorted(statuses[32:]) == [200, 201] + [409] * 6


def check_api() -> tuple[bool, str]:
    group = PortalGroup(WORK_DIRECTORY)
    run_command(f"ip address add {PORTAL_ADDRESS} dev lo")
    files, ca_path = group.host_directory, group.host_directory / "ledger-ca.crt"
    tls_options = ["--tls-certificate", files / "host.crt", "--tls-key", files / "host.key"]
    password_path = WORK_DIRECTORY / "password"
    password_path.touch(0o600)
    password_path.write_text(PASSWORD)
    web = [PROGRAM_DIRECTORY / "stackbondctl", "-c", files / "ctl.toml", "web"]
    group.start_process("web", [*web, "--listen", "10.0.0.1:4706", "--token-file", password_path, *tls_options])
    group.add_namespace("office")
    relay = [PROGRAM_DIRECTORY / "stackbondctl", "-c", "/absent", "web", "--api", URL, "--api-ca-file", ca_path]
    group.start_process("relay", ["ip", "netns", "exec", "office", *relay])
    tokens = {role: group.run_ctl(f"api-token add {role}-user --role {role}")["token"] for role in ROLES}
    clients = {role: ApiClient(URL, token, ca_path, "office") for role, token in tokens.items()}
    billing = clients["provision"]
    wait_until("the API is ready", billing.is_ready)
    group.run_ctl("ledger backup first.backup")

    actual = enrol_farm(group, billing) | change_farm(group, billing) | check_roles(clients)
    relayed = ApiClient("http://127.0.0.1:4706", tokens["read"], namespace="office")
    actual["relayed"] = relayed.fetch_json("GET", "/v1/sites?label=account%3D")["match_count"] == 0
    actual["relayed role"] = relayed.send_request("DELETE", FARM).status_code == 403
    stranger = ApiClient(URL, tokens["admin"][:-1] + "x", ca_path)
    actual["unknown token"] = stranger.send_request("GET", FARM).status_code == 401
    events = clients["read"].fetch_json("GET", "/v1/events")["events"]
    actors = {(event["action"], event["actor"].split("@")[0]) for event in events if event["name"] == "farm"}
    actual["audited"] = {("add", "token:provision-user"), ("capture", "token:support-user")} <= actors
    actual["concurrent"] = add_concurrently(tokens["provision"])
    later_path = f"/v1/events?after={events[-1]['event_id']}"
    actual["feed"] = poll_until(lambda: len(billing.fetch_json("GET", later_path)["events"]) == 17, 5)
    removal = {"headers": {"Idempotency-Key": "cancel-7"}}
    actual["removed"] = billing.fetch_json("DELETE", FARM, **removal)["removed"] and not can_reach("198.18.0.1")
    billing.fetch_json("PUT", FARM, {})
    actual["a retry removes no successor"] = not billing.fetch_json("DELETE", FARM, **removal)["removed"]

    group.run_ctl("api-token remove admin-user")
    actual["revoked"] = clients["admin"].send_request("PATCH", FARM, {}).status_code == 401
    group.destroy_ledger()
    monitor = ApiClient(URL, PASSWORD, ca_path, "office")
    wait_until("the outage is noticed", lambda: monitor.fetch_json("GET", "/v1/status")["ledger"]["data_age_s"])
    actual["ledger outage"] = billing.send_request("PATCH", FARM, {}).status_code == 503
    actual["no token in the outage"] = clients["read"].send_request("GET", "/v1/status").status_code == 503
    group.restore_ledger("first.backup")
    wait_until("the API has restarted", lambda: billing.is_ready() and billing.send_request("GET", FARM).ok)
    actual["revoked after a restore"] = clients["admin"].send_request("GET", FARM).status_code == 401
    actual["feed after a restore"] = billing.send_request("GET", later_path).status_code == 410
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_api)
