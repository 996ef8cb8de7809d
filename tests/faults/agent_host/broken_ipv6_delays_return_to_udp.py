#!/usr/bin/python3 -B
"""AGENT-7: a TCP channel returns to UDP within about 7 s once UDP works.

The published name has an A and an AAAA record, and the ISP drops IPv6. With --control it forwards IPv6.
"""

from fixture.runner import IS_CONTROL, run_test
from fixture.site_router import Fixture
from fixture.udp_return import check_return_delays

UPLINK_COUNT = 6


def check_return_time():
    fixture = Fixture()
    fixture.create_site(uplink_count=UPLINK_COUNT)
    fixture.start_group(published_address="bond.test:4700")
    fixture.publish_dual_stack_name(1)
    fixture.add_subscriber(uplink_count=UPLINK_COUNT)
    ipv6_rule = "" if IS_CONTROL else "meta nfproto ipv6 drop\n"
    return check_return_delays(fixture, UPLINK_COUNT, ipv6_rule)


run_test(check_return_time)
