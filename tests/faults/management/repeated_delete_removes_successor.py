#!/usr/bin/python3 -B
"""A repeat with one of the name's last 8 Idempotency-Keys changes nothing, even after later changes.

An operator removes `farm`. The billing system's DELETE with the key cancel-7 then returns 200. `farm` is added again,
and the DELETE is repeated with the same key. In the control, the first DELETE is the one that removes `farm`.
"""

from fixture.api_host import start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message

FARM = "/v1/subscribers/farm"


def check_repeated_delete() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    billing = start_api(group)
    billing.fetch_json("PUT", FARM, {})
    if not IS_CONTROL:
        group.run_ctl("subscriber remove farm")
    headers = {"Idempotency-Key": "cancel-7"}
    billing.fetch_json("DELETE", FARM, headers=headers)
    successor = billing.fetch_json("PUT", FARM, {"down_mbps": 100}, {"Idempotency-Key": "order-8"})
    repeat = billing.send_request("DELETE", FARM, headers=headers)
    log_message(f"successor id {successor['id']}; the repeat returned {repeat.status} {repeat.body}")
    group.print_history("farm")
    return compare_values({"get_status": 200}, {"get_status": billing.send_request("GET", FARM).status})


run_test(check_repeated_delete)
