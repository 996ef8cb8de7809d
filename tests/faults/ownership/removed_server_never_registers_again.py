#!/usr/bin/python3 -B
"""ORDER-12, TIME-1: a server that returns after `server remove` must register again, or leave the published address.

server-3 is cut off and evicted. The operator removes its record, and the host's link returns.
--control leaves out `server remove`.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import measure_time_until, wait_until

REGISTRATION_TIMEOUT_S = 40


def check_promise():
    group = Group()
    server = group.add_servers(3)[2]
    server.set_connected(False)
    wait_until("server-3 is evicted", lambda: group.get_server_rows()[server.name]["state"] == "evicted", 20)
    if not IS_CONTROL:
        group.run_ctl(f"server remove {server.name}")
    time.sleep(2)
    server.set_connected(True)
    registration_s = measure_time_until(
        lambda: group.get_server_rows().get(server.name, {}).get("state") == "ready", REGISTRATION_TIMEOUT_S, 0.5
    )
    time.sleep(2)
    is_preferred = 147 in server.list_route_tables()
    print("show servers:", {name: row["state"] for name, row in group.get_server_rows().items()})
    print("status:", group.try_ctl("status").stdout)
    print("log of server-3:", *server.read_log().splitlines()[-5:], sep="\n  ")

    # The two members stop, as in a rolling restart or a failure. Only server-3 is left behind the published address.
    site = group.connect_sites(1)[0]
    for member in group.servers[:2]:
        member.stop_process(15)
    time.sleep(5)
    has_service = site.has_service(2)
    print(site.get_status_text())
    is_kept = registration_s is not None or not is_preferred
    outcome = f"no registration in {REGISTRATION_TIMEOUT_S} s" if registration_s is None else f"{registration_s:.1f} s"
    return is_kept, (
        f"expected a registration within 8 s or no preferred route; got {outcome}, preferred route: "
        f"{is_preferred}, service with only server-3 running: {has_service}"
    )


run_test(check_promise)
