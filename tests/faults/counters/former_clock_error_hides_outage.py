#!/usr/bin/python3 -B
"""Every downstream packet that is in no counter was sent within a listed outage.

The site's holder runs with its wall clock 10 minutes ahead, and is then restarted with a correct one. Afterwards, with
every clock correct, the holder and the standby crash. With --control, no clock is ever wrong.
"""

import glob
import os
import signal
import time
from datetime import datetime

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import log_message
from fixture.gateway_checks import read_bundles, sum_counter_increases

CLOCK_OFFSET_S = 0 if IS_CONTROL else 600
TOLERANCE_S = 0.02


def restart_gateway(group, host, environment):
    group.stop_service(host, "gateway")
    os.environ.update(environment)
    group.start_service(host, "gateway")
    for key in environment:
        del os.environ[key]
    group.wait_for_placement()


def parse_time(text, default):
    return datetime.fromisoformat(text).timestamp() if text else default


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement()
    address, _ = group.add_site("farm")
    holder = group.get_holder("farm")
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    restart_gateway(
        group, holder, {"LD_PRELOAD": library, "FAKETIME": f"+{CLOCK_OFFSET_S}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    )
    assert group.get_holder("farm") == holder
    restart_gateway(group, holder, {})
    shard_id = group.query_ctl("subscriber list")["subscribers"][0]["shard_id"]
    standby = next(host for host, (_, standby_ids) in group.read_placement().items() if shard_id in standby_ids)
    before = read_bundles(group, ["farm"])
    _, stream = open_stream_pair("farm", address, packet_rate=500)
    traffic = Traffic([stream])
    time.sleep(2)
    log_message(f"the crash is at {datetime.now().astimezone().isoformat()}")
    for host in holder, standby:
        group.signal_service(host, "gateway", signal.SIGKILL)
    time.sleep(6)
    traffic.stop_traffic()
    after = read_bundles(group, ["farm"])
    counters = sum_counter_increases(before, after, "down")
    rows = after["farm"]["gateway_outages"]
    outages = [(parse_time(row["start"], 0), parse_time(row["end"], float("inf"))) for row in rows]
    missing_times = [stream.send_times[number] for number in stream.list_missing_numbers()]
    listed_count = sum(
        any(start - TOLERANCE_S <= send_time <= end + TOLERANCE_S for start, end in outages)
        for send_time in missing_times
    )
    counted_count = sum(count for key, count in counters.items() if key != "bytes")
    unexplained_count = max(len(stream.send_times) - counted_count - listed_count, 0)
    log_message(f"sent {len(stream.send_times)}, missing {len(missing_times)}, counters {counters}, outages {rows}")
    log_message(f"unobserved_ms rose from {before['farm']['unobserved_ms']} to {after['farm']['unobserved_ms']}")
    return unexplained_count == 0, format_result("0 packets in no counter and no outage", unexplained_count)


run_test(check_promise)
