#!/usr/bin/python3 -B
"""A restricted site exchanges packets only with restricted_prefixes, also under an outage policy.

The policy is 5 s, and the subscriber is restricted. Its modems then drop port 4700, as a customer can arrange without
access to the router. --control suspends the subscriber instead.
"""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path, set_isp_filter
from fixture.system import log_message, wait_until


def check_restriction():
    fixture = Fixture()
    fixture.connect_site_with_fallback(5)
    fixture.wait_for_service()
    fixture.run_ctl(f"subscriber {'suspend' if IS_CONTROL else 'restrict'} farm")
    wait_until("the LAN does not reach the Internet", lambda: get_lan_path() == "none")
    time.sleep(4)
    set_isp_filter("meta l4proto { udp, tcp } th dport 4700 drop")
    time.sleep(8)
    log_message(fixture.summarize_status())
    return compare_values({"lan_path": "none"}, {"lan_path": get_lan_path()})


run_test(check_restriction)
