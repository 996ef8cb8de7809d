#!/usr/bin/python3 -B
"""A CoA's rate ends with its session unless that setting is changed; a GET's result is a valid body.

The account has 20 Mbit/s, and a CoA raises the session to 500. A client reads the subscriber, adds a label, and puts it
back with If-Match. The session then ends, and RADIUS answers with 20 again. The control adds the label with PATCH.
"""

from fixture.api_host import start_api
from fixture.radius_group import FreeRadius, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

FARM = "/v1/subscribers/farm"


def check_coa_expiry() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = FreeRadius(group, 'farm Cleartext-Password := "farm"\n  Mikrotik-Rate-Limit = "5M/20M"\n')
    group.add_subscriber("farm")
    group.start_connector(settings="authorization_interval_s = 5")
    group.wait_for_answer("farm")
    group.start_site("farm")
    billing = start_api(group)
    wait_until("the session has started", lambda: server.list_records("farm", "Start"))
    group.apply_request("coa", 'User-Name = farm, Mikrotik-Rate-Limit = "100M/500M"')
    current = billing.send_request("GET", FARM)
    labels = {"labels": {"region": "north"}}
    method, body = ("PATCH", labels) if IS_CONTROL else ("PUT", current.body | labels)
    billing.fetch_json(method, FARM, body, {"If-Match": current.headers["etag"]})
    group.apply_request("disconnect", "User-Name = farm")
    wait_until("the next session has started", lambda: len(server.list_records("farm", "Start")) > 1)
    poll_until(lambda: billing.fetch_json("GET", FARM)["down_mbps"] == 20, 20)
    group.print_history("farm")
    return compare_values({"down_mbps": 20.0}, {"down_mbps": billing.fetch_json("GET", FARM)["down_mbps"]})


run_test(check_coa_expiry)
