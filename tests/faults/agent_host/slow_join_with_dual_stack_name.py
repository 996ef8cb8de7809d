#!/usr/bin/python3 -B
"""BRIEF-5, TIME-1: a channel joins within 1 s.

The published name has an A and an AAAA record for each of 24 servers. The uplink has IPv4, and from its modem a unique
local IPv6 address without a default route. There is no delay and no loss. With --control it has no IPv6 address.
"""

import re
import time
from datetime import datetime

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, run_command

JOIN_COUNT = 20


def read_event_time(log_text, pattern):
    return datetime.fromisoformat(re.findall(rf"^(\S+ \S+) info: {pattern}", log_text, re.MULTILINE)[0])


def check_join_times():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    run_command("ip -6 address flush dev wan0 scope global; ip -6 route flush exact ::/0 dev wan0", "site")
    if not IS_CONTROL:
        run_command("ip address add fd00::2/64 dev wan0", "site")
    fixture.start_group(published_address="bond.test:4700")
    fixture.publish_dual_stack_name(24)
    fixture.add_subscriber(uplink_count=1)
    fixture.start_agent()
    fixture.wait_for_service()
    join_times_s = []
    for _ in range(JOIN_COUNT):
        fixture.stop_process("agent")
        time.sleep(1)
        log_offset = len(fixture.read_log("agent"))
        fixture.start_agent()
        fixture.wait_for_service()
        log_text = fixture.read_log("agent")[log_offset:]
        duration = read_event_time(log_text, "channel 0 has joined") - read_event_time(log_text, "channel 0 dials")
        join_times_s.append(duration.total_seconds())
    log_message(f"join times in seconds: {sorted(join_times_s)}")
    late_count = sum(join_time_s > 1 for join_time_s in join_times_s)
    return (
        late_count == 0,
        format_result(f"0 of {JOIN_COUNT} joins over 1 s", f"{late_count}, the longest {max(join_times_s):.2f} s"),
    )


run_test(check_join_times)
