#!/usr/bin/python3 -B
"""RADIUS-10: a CoA lasts until its session ends, also if RADIUS gives no usable answer at that time.

A CoA lowers the rate. The RADIUS server is then stopped, and the site is silent until its session stops. The site and
the server return, and a new accounting session starts. With --unusable-answer the server keeps running, and its answer
gains an address outside the pools for good. With --control it keeps running with the same answer.
"""

import signal
import sys
import time

from fixture.radius_group import Group, RadiusServer, encode_address, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def test_coa_after_idle_timeout():
    group = Group(WORK_DIRECTORY, server_settings="idle_timeout_s = 10")
    server = RadiusServer()
    server.answers["farm"] = encode_rate_limit("20M/100M")
    group.connect_first_site("farm", settings="authorization_interval_s = 2")
    wait_until("the first session has started", lambda: server.list_records("farm", "Start"), 30)
    group.apply_request("coa", 'User-Name = farm, Mikrotik-Rate-Limit = "1M/1M"')
    if "--unusable-answer" in sys.argv:
        server.answers["farm"] += encode_address("192.0.2.50")
    elif not IS_CONTROL:
        server.stop_server()
    group.signal_process("agent-farm", signal.SIGSTOP)
    group.wait_for_state("farm", "offline")
    time.sleep(5)
    group.signal_process("agent-farm", signal.SIGCONT)
    wait_until("the site has service", lambda: group.has_service("farm"), 30)
    time.sleep(3)
    if not server.is_running:
        server.start_server()
    wait_until("the second session has started", lambda: len(server.list_records("farm", "Start")) == 2, 30)
    start_time = time.monotonic()
    wait_until("5 further answers", lambda: server.count_access_requests("farm", start_time) >= 5, 30)
    log_message(f"records: {[(record['type'], record['session_id']) for record in server.records]}")
    return compare_values({"down_mbps": 100.0}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(test_coa_after_idle_timeout)
