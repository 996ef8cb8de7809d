#!/usr/bin/python3 -B
"""AGENT-7: a TCP channel returns to UDP within about 7 s once UDP works.

The published name has an A and an AAAA record, and the ISP drops IPv6. With --control it forwards IPv6.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, set_isp_filter
from fixture.system import log_message, measure_time_until

UPLINK_COUNT = 6


def check_return_time():
    fixture = Fixture()
    fixture.create_site(uplink_count=UPLINK_COUNT)
    fixture.start_group(published_address="bond.test:4700")
    fixture.publish_dual_stack_name(1)
    fixture.add_subscriber(uplink_count=UPLINK_COUNT)
    ipv6_rule = "" if IS_CONTROL else "meta nfproto ipv6 drop\n"
    set_isp_filter(ipv6_rule + "udp dport 4700 drop")
    fixture.start_agent()
    log_message(measure_time_until(lambda: fixture.get_status().get("state") == "connected", 40))
    time.sleep(45)
    start_time = time.monotonic()
    unblock_times, delays_s = {}, {}
    while len(delays_s) < UPLINK_COUNT and time.monotonic() < start_time + 60:
        if len(unblock_times) < min(UPLINK_COUNT, (time.monotonic() - start_time) / 1.7):
            unblock_times[len(unblock_times)] = time.monotonic()
            set_isp_filter(ipv6_rule + "\n".join(
                f'iifname "modem{index}" udp dport 4700 drop' for index in range(len(unblock_times), UPLINK_COUNT)))
        for channel in fixture.get_status()["channels"]:
            if channel["transport"] == "udp":
                delays_s.setdefault(channel["index"], round(time.monotonic() - unblock_times[channel["index"]], 1))
        time.sleep(0.1)
    holds = len(delays_s) == UPLINK_COUNT and max(delays_s.values()) < 8
    return holds, format_result(f"{UPLINK_COUNT} returns within 8 s", delays_s)


run_test(check_return_time)
