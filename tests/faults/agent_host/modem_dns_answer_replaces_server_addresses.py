#!/usr/bin/python3 -B
"""AGENT-1, AGENT-9: a site with one working uplink keeps its service when that uplink changes its address.

Both modems are name servers. wan0's line fails, and its modem then answers each A query with its own address. Later
wan1 gets another address. With --control the modem answers SERVFAIL.
"""

import threading
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path, serve_dns, set_isp_filter
from fixture.system import log_message, measure_time_until, open_socket, run_command, wait_until

RETURN_TIMEOUT_S = 65


def check_return():
    fixture = Fixture()
    fixture.create_site()
    first_modem_records = ["192.0.2.1"]
    fixture.start_dns_server(first_modem_records)
    dns_socket = open_socket("isp")
    dns_socket.bind(("10.1.1.1", 53))
    threading.Thread(target=serve_dns, args=(dns_socket, ["192.0.2.1"], set()), daemon=True).start()
    (fixture.directory / "resolv.conf").write_text("nameserver 10.1.0.1\nnameserver 10.1.1.1\n")
    fixture.start_group(published_address="bond.test:4700")
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    set_isp_filter('iifname "modem0" drop\noifname "modem0" drop')
    if IS_CONTROL:
        fixture.failing_record_types.update((1, 28))
    else:
        first_modem_records[0] = "10.1.0.1"
    time.sleep(20)
    wait_until("the LAN uses the bundle through wan1", lambda: get_lan_path() == "bundle", 5)
    run_command("ip address del 10.1.1.2/24 dev wan1", "site")
    fixture.configure_uplink(1, host_number=3)
    delay_s = measure_time_until(lambda: get_lan_path() == "bundle", RETURN_TIMEOUT_S)
    log_message(fixture.summarize_status())
    return delay_s is not None, format_result(f"service within {RETURN_TIMEOUT_S} s", delay_s)


run_test(check_return)
