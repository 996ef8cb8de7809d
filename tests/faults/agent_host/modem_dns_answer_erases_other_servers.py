#!/usr/bin/python3 -B
"""TIME-2, AGENT-9: a channel whose server fails tries the record of another server.

The published name has one record for each of two servers. wan0's modem is the router's name server. Its line fails, and
it then answers each A query with its own address. Later the server that wan1 dials stops. With --control the modem
answers SERVFAIL.
"""

import re
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path, set_isp_filter
from fixture.system import log_message, measure_time_until, run_command, wait_until

RETURN_TIMEOUT_S = 45
LINE_FAILURE_RULES = 'iifname "modem0" drop\noifname "modem0" drop\n'


def find_dialed_server():
    set_isp_filter(LINE_FAILURE_RULES + "ip daddr 192.0.2.1 counter\nip daddr 192.0.2.2 counter")
    for _ in range(20):
        wait_until("the LAN uses the bundle through wan1", lambda: get_lan_path() == "bundle", 5)
    packet_counts = [int(count) for count in re.findall(r"packets (\d+)", run_command("nft list ruleset", "isp"))]
    return 1 + packet_counts.index(max(packet_counts))


def check_return():
    fixture = Fixture()
    fixture.create_site()
    records = ["192.0.2.1", "192.0.2.2"]
    fixture.start_dns_server(records)
    fixture.start_group(server_count=2, published_address="bond.test:4700")
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    set_isp_filter(LINE_FAILURE_RULES)
    if IS_CONTROL:
        fixture.failing_record_types.update((1, 28))
    else:
        records[:] = ["10.1.0.1"]
    time.sleep(20)
    fixture.stop_process(f"server{find_dialed_server()}")
    delay_s = measure_time_until(lambda: get_lan_path() == "bundle", RETURN_TIMEOUT_S)
    log_message(fixture.summarize_status())
    return delay_s is not None, format_result(f"service within {RETURN_TIMEOUT_S} s", delay_s)


run_test(check_return)
