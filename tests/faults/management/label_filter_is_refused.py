#!/usr/bin/python3 -B
"""The lists take the filter label=KEY=VALUE, as the OpenAPI file describes it.

RFC 3986 permits "=" in a query's value, and curl sends it as typed. The control encodes it as %3D.
"""

import time

from fixture.api_host import start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message

SEPARATOR = "%3D" if IS_CONTROL else "="


def check_label_filter() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    billing = start_api(group)
    billing.fetch_json("PUT", "/v1/subscribers/farm", {"labels": {"region": "north"}})
    time.sleep(1)
    actual = {}
    for name in ("subscribers", "sites", "channels"):
        response = billing.send_request("GET", f"/v1/{name}?label=region{SEPARATOR}north")
        log_message(f"{name}: {response.status} {str(response.body)[:200]}")
        actual[name] = response.status
    expected = dict.fromkeys(actual, 200) | {"matches_of_x=farm": 0}
    actual["matches_of_x=farm"] = billing.fetch_json("GET", f"/v1/search?text=x{SEPARATOR}farm")["match_count"]
    return compare_values(expected, actual)


run_test(check_label_filter)
