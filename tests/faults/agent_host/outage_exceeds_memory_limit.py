#!/usr/bin/python3 -B
"""AGENT-11: the agent needs at most 48 MiB more than when it is idle.

The site has eight uplinks, and its LAN uploads 200 Mbit/s of UDP. The trigger makes the group unreachable for 6 s.
--idle leaves the upload out, and --control the outage.
"""

import re
import sys
import time
from pathlib import Path

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, set_isp_filter

UPLINK_COUNT = 8


def read_anonymous_memory_mib(process):
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) / 1024


def check_memory():
    fixture = Fixture()
    fixture.create_site(UPLINK_COUNT)
    fixture.start_group()
    fixture.add_subscriber(uplink_count=UPLINK_COUNT)
    agent = fixture.start_agent()
    fixture.wait_for_service()
    idle_size_mib = read_anonymous_memory_mib(agent)
    if "--idle" not in sys.argv:
        fixture.start_process("iperf_server", "internet", ["iperf3", "-s"])
        time.sleep(0.5)
        fixture.start_process("iperf_client", "lan", "iperf3 -c 198.51.100.1 -u -b 25M -P 8 -l 1400 -t 12".split())
        time.sleep(3)
    if not IS_CONTROL:
        set_isp_filter("th dport 4700 drop")
    growth_mib = 0
    for _ in range(60):
        growth_mib = max(growth_mib, read_anonymous_memory_mib(agent) - idle_size_mib)
        time.sleep(0.1)
    return (growth_mib <= 48, format_result("at most 48 MiB above the idle size", f"{growth_mib:.1f} MiB"))


run_test(check_memory)
