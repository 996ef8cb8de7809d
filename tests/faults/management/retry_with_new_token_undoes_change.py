#!/usr/bin/python3 -B
"""A repeat with one of the subscriber's last 8 Idempotency-Keys changes nothing, even after later changes.

A client suspends `farm` with the key dunning-7, and resumes it with payment-8. Its token is then replaced by one with
another name, and its queue repeats dunning-7. The control repeats it with the first token.
"""

from fixture.api_host import Client, add_token, start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test

FARM = "/v1/subscribers/farm"


def check_retry_after_token_change() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    billing = start_api(group)
    billing.fetch_json("PUT", FARM, {})
    suspension = ("PATCH", FARM, {"suspended": True}, {"Idempotency-Key": "dunning-7"})
    billing.fetch_json(*suspension)
    billing.fetch_json("PATCH", FARM, {"suspended": False}, {"Idempotency-Key": "payment-8"})
    if not IS_CONTROL:
        billing = Client(add_token(group, "billing-next"))
        group.run_ctl("api-token remove billing-4706")
    billing.send_request(*suspension)
    group.print_history("farm")
    return compare_values({"suspended": False}, {"suspended": group.get_subscriber("farm")["suspended"]})


run_test(check_retry_after_token_change)
