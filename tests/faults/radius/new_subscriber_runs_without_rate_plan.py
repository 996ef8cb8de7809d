#!/usr/bin/python3 -B
"""RADIUS-4: a new subscriber has the plan's default rate until RADIUS answers, and an unrouted prefix is reported.

The files of `init` are unchanged. A subscriber is added while stackbond-radius is stopped. Its answer then has a rate,
and later a route outside subscriber_prefixes. With --control the route is inside.
"""

from fixture.radius_group import SECRET, Group, RadiusServer, encode_attribute, encode_rate_limit, encode_route
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until

FILTER_ID_TYPE = 11


class PlannedGroup(Group):
    PLAN = f"""{Group.PLAN}
[radius]
hosts = ["core-1"]
authorization_servers = ["10.0.0.10:1812"]
secret_file = "radius.secret"
nas_address = "10.0.0.1"
authorization_interval_s = 1
default_down_mbps = 2
default_up_mbps = 0.5
ignored_attributes = ["Filter-Id=gold*"]
"""


def check_rates() -> tuple[bool, str]:
    (WORK_DIRECTORY / "radius.secret").write_bytes(SECRET)
    group = PlannedGroup(WORK_DIRECTORY)
    server = RadiusServer()
    group.add_subscriber("farm")

    def get_rates() -> tuple[float, float]:
        return group.get_subscriber("farm")["down_mbps"], group.get_subscriber("farm")["up_mbps"]

    first_rates = get_rates()
    server.default_answer = encode_rate_limit("5M/20M") + encode_attribute(FILTER_ID_TYPE, b"Gold-1")
    group.start_service("radius")
    group.wait_for_answer("farm")
    server.default_answer += encode_route("203.0.113.0/29" if IS_CONTROL else "198.51.100.0/29")
    errors = poll_until(lambda: group.run_ctl("radius errors")["errors"], 5)
    return compare_values(
        {"first rates": (2, 0.5), "later rates": (20, 5), "is reported": not IS_CONTROL},
        {"first rates": first_rates, "later rates": get_rates(), "is reported": "subscriber_prefixes" in str(errors)},
    )


run_test(check_rates)
