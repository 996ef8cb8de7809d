#!/usr/bin/python3 -B
"""AGENT-7: a TCP channel returns to UDP within about 7 s once UDP works.

The published name has one A record for each of two servers, and one server has stopped. With --control both run.
"""

from fixture.runner import IS_CONTROL, run_test
from fixture.site_router import Fixture
from fixture.udp_return import check_return_delays

UPLINK_COUNT = 8


def check_return_time():
    fixture = Fixture()
    fixture.create_site(uplink_count=UPLINK_COUNT)
    fixture.start_group(server_count=2, published_address="bond.test:4700")
    fixture.start_dns_server(["192.0.2.1", "192.0.2.2"])
    fixture.add_subscriber(uplink_count=UPLINK_COUNT)
    if not IS_CONTROL:
        fixture.stop_process("server2")
    return check_return_delays(fixture, UPLINK_COUNT)


run_test(check_return_time)
