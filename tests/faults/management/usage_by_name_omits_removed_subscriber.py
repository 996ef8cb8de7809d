#!/usr/bin/python3 -B
"""/v1/usage?name=NAME fails or warns rather than return a part.

`farm` sends 100,000 bytes. It is removed and added again, as docs/subscribers.md advises for a move to another
gateway's pool. The control leaves it as it is.
"""

import time

from fixture.api_host import start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import log_message, run_command, wait_until


def check_usage() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    billing = start_api(group)
    group.add_subscriber("farm")
    group.start_site("farm")
    wait_until("the site has service", lambda: group.has_service("farm"))
    run_command("ping -c 100 -i 0.01 -s 972 -I stackbond0 198.18.0.1", "farm")
    if not IS_CONTROL:
        billing.fetch_json("DELETE", "/v1/subscribers/farm")
        billing.fetch_json("PUT", "/v1/subscribers/farm", {})
    time.sleep(3)
    expected_bytes = sum(row["up_bytes"] for row in billing.fetch_json("GET", "/v1/usage")["usage"])
    report = billing.fetch_json("GET", "/v1/usage?name=farm")
    log_message(report)
    actual_bytes = sum(row["up_bytes"] for row in report["usage"])
    return actual_bytes == expected_bytes or bool(report["warnings"]), format_result(
        f"{expected_bytes} bytes as without `name`, or a warning",
        f"{actual_bytes} bytes, warnings {report['warnings']}",
    )


run_test(check_usage)
