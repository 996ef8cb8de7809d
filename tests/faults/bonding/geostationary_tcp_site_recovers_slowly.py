#!/usr/bin/python3 -B
"""Sites with one geostationary line that drops UDP lose no upstream packet when a server crashes, and resume within 3 s
of the end of their line's outage. Both are known issues that show only in some runs. --control lets UDP pass.
"""

import time
from functools import partial

from fixture.runner import IS_CONTROL, format_result, run_cases, select_limit
from fixture.server_group import PUBLISHED_ADDRESS, Group, Stream, finish_streams
from fixture.system import run_command, wait_until

SITE_COUNT = 8
ONE_WAY_DELAY_MS = 310


def start_sites():
    group = Group()
    servers = group.add_servers(3)
    if not IS_CONTROL:
        run_command(f"nft add rule ip core ingress ip daddr {PUBLISHED_ADDRESS} udp dport 4700 drop")
    sites = [group.create_site((ONE_WAY_DELAY_MS,)) for _ in range(SITE_COUNT)]
    for site in sites:
        site.start_process()
    for site in sites:
        wait_until("the site has service", partial(site.has_service, 1.5), 30)
    return servers, sites


def check_server_crashes():
    servers, sites = start_sites()
    streams = [Stream(site, "up", 80, 800) for site in sites]
    for server in servers * 2:
        time.sleep(8)
        server.stop_process()
        time.sleep(3)
        server.start_process()
    missing_count = sum(result["missing"] for result in finish_streams(streams, settle_s=8))
    limit = select_limit(promised=0, known_issue=3000)
    return missing_count <= limit, format_result(f"at most {limit} missing upstream packets", missing_count)


def check_line_outages():
    _, sites = start_sites()
    streams = [Stream(site, "up", 50, 200) for site in sites]
    time.sleep(5)
    for site in sites:
        site.channels[0].set_loss(1)
    time.sleep(8)
    repair_times = []
    for site in sites:
        time.sleep(0.55)
        site.channels[0].set_loss(0)
        repair_times.append(time.monotonic())
    time.sleep(8)
    finish_streams(streams, settle_s=1)
    delays_s = [
        round(min((at for _, at in stream.received if at > repair_time), default=float("inf")) - repair_time, 1)
        for stream, repair_time in zip(streams, repair_times)
    ]
    limit_s = select_limit(promised=3, known_issue=8)
    return max(delays_s) <= limit_s, format_result(f"traffic within {limit_s} s of each repair", delays_s)


CASES = {
    "server_crash_loses_upstream_of_tcp_site": partial(check_server_crashes),
    "tcp_site_resumes_late_after_outage": partial(check_line_outages),
}
run_cases(CASES)
