#!/usr/bin/python3 -B
"""Every packet that the agent has read is delivered, lost, dropped from a queue or pending.

The router's administrator sets the MTU of the agent's device to 9,000, and the site sends 200 packets of 2,000 bytes.
--control leaves the MTU at 1,500, so the kernel fragments them.
"""

import json
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import run_command


def count_read_packets(site):
    return json.loads(run_command("ip -s -j link show stackbond0", site.namespace))[0]["stats64"]["tx"]["packets"]


def count_upstream_packets(site):
    counters = site.get_bundle()["up"]
    return sum(counters[f"{name}_packets"] for name in ("delivered", "lost", "queue_dropped", "source_rejected"))


def check_promise():
    group = Group()
    group.add_servers(1)
    site = group.connect_sites(1)[0]
    if not IS_CONTROL:
        run_command("ip link set stackbond0 mtu 9000", site.namespace)
    time.sleep(3)
    earlier_read_count, earlier_count = count_read_packets(site), count_upstream_packets(site)
    stream = Stream(site, "up", 100, 2000)
    time.sleep(2)
    print(finish_streams([stream], settle_s=4), site.read_log(), sep="\n")
    read_count, count = count_read_packets(site) - earlier_read_count, count_upstream_packets(site) - earlier_count
    return count == read_count, format_result(f"{read_count} counted packets, which the agent has read", count)


run_test(check_promise)
