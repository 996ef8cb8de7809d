#!/usr/bin/python3 -B
"""RADIUS-10: an acknowledged CoA lasts until its session ends or the answer changes.

A Disconnect ends the session, the site reconnects, and a CoA for the new session is acknowledged. The Access-Request
that followed the Disconnect is still unanswered then, because the first of two RADIUS servers is silent. The answer
never changes. With --slow-server, one server answers after 4 s instead. With --control, it answers at once.
"""

import sys
import time

from fixture.radius_group import Group, RadiusServer, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def test_coa_with_pending_answer():
    group = Group(WORK_DIRECTORY)
    servers = [RadiusServer("10.0.0.10"), RadiusServer("10.0.0.11")]
    for server in servers:
        server.answers["farm"] = encode_rate_limit("20M/100M")
    group.connect_first_site("farm", server_addresses=["10.0.0.10", "10.0.0.11"])
    wait_until("the first session has started", lambda: servers[0].list_records("farm", "Start"), 30)
    if "--slow-server" in sys.argv:
        servers[0].authorization_delay_s = 4
    elif not IS_CONTROL:
        servers[0].is_silent = True
    group.apply_request("disconnect", "User-Name = farm")
    group.wait_for_state("farm", "active")
    wait_until("the site has service", lambda: group.has_service("farm"), 30)
    epoch = group.run_ctl("show bundle farm")["epoch"]
    group.apply_request("coa", 'User-Name = farm, Mikrotik-Rate-Limit = "1M/5M"')
    log_message(f"down_mbps after the ACK: {group.get_subscriber('farm')['down_mbps']}")
    time.sleep(15)
    wait_until("the session of the CoA continues", lambda: group.run_ctl("show bundle farm")["epoch"] == epoch, 1)
    group.print_history("farm")
    return compare_values({"down_mbps": 5.0}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(test_coa_with_pending_answer)
