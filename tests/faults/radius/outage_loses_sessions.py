#!/usr/bin/python3 -B
"""RADIUS-8: while no server answers, up to 16 sessions of a subscriber wait in the ledger without being merged.

Both RADIUS servers are silent. The site gets six addresses in turn, each for 10 s and with traffic. The servers then
return. With --control their ports are closed instead, so that each request fails at once with an ICMP error.
"""

import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until


def test_sessions_during_outage():
    group = Group(WORK_DIRECTORY)
    servers = [RadiusServer("10.0.0.10"), RadiusServer("10.0.0.11")]
    group.add_subscriber("farm", "--address 100.64.0.10")
    group.start_site("farm")
    group.start_connector(server_addresses=["10.0.0.10", "10.0.0.11"])
    wait_until("the session has started", lambda: servers[0].list_records("farm", "Start"), 30)
    for server in servers:
        server.is_silent = True
        if IS_CONTROL:
            server.stop_server()
    addresses = [f"100.64.0.{index}" for index in range(10, 17)]
    for address in addresses[1:]:
        end_time = time.monotonic() + 10
        group.run_ctl(f"subscriber set farm --address {address}")
        wait_until("the site has service", lambda: group.has_service("farm"), 5)
        time.sleep(end_time - time.monotonic())
    for server in servers:
        server.is_silent = False
        if IS_CONTROL:
            server.start_server()

    def list_records():
        return sorted(servers[0].records + servers[1].records, key=lambda record: record["time"])

    def list_session_addresses():
        return list({record["session_id"]: record["address"] for record in list_records() if record["name"]}.values())

    poll_until(lambda: addresses[-1] in list_session_addresses(), 60)
    time.sleep(10)
    for record in list_records():
        if record["type"] == "Stop":
            log_message(
                f"Stop: address={record['address']} session_time={record['session_time']} "
                f"up_bytes={record['up_bytes']}"
            )
    return compare_values(addresses, list_session_addresses())


run_test(test_sessions_during_outage)
