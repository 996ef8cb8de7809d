#!/usr/bin/python3 -B
"""AGENT-5: a subscriber that is not suspended falls back after 5 s without service.

The gateway crashes, and the operator resumes a subscriber that was suspended. The servers then refuse the site with
no_gateway instead of suspended_subscriber. With --control the resumption precedes the crash.
"""

import signal

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, poll_until, wait_until


def check_fallback():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    fixture.add_subscriber()
    fixture.run_ctl("outage-policy set --fallback-after 5")
    fixture.start_agent()
    wait_until("the site has the outage policy", lambda: fixture.get_status().get("fallback_after_s") == 5)
    fixture.run_ctl("subscriber suspend farm")
    wait_until("the site knows of the suspension", lambda: fixture.get_status()["refusal"] == "suspended_subscriber")
    if IS_CONTROL:
        fixture.run_ctl("subscriber resume farm")
        wait_until("the site has the outage policy", lambda: fixture.get_status()["fallback_after_s"] == 5)
    fixture.stop_process("gateway", signal.SIGKILL)
    fixture.run_ctl("subscriber resume farm")
    wait_until("the servers refuse with no_gateway", lambda: fixture.get_status()["refusal"] == "no_gateway")
    poll_until(lambda: get_lan_path() == "uplink", 30)
    log_message(fixture.summarize_status())
    return compare_values("uplink", get_lan_path())


run_test(check_fallback)
