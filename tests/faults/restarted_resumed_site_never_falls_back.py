#!/usr/bin/python3 -B
"""AGENT-5: a subscriber that is not suspended falls back after 5 s without service, also after a restart of its agent.

The router of a suspended subscriber is off while the operator resumes it. It starts during an outage of the gateway,
and the servers refuse it with no_gateway. With --control the agent keeps running.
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
    if not IS_CONTROL:
        fixture.stop_process("agent")
    fixture.stop_process("gateway", signal.SIGKILL)
    fixture.run_ctl("subscriber resume farm")
    if not IS_CONTROL:
        fixture.start_agent()
    wait_until("the servers refuse with no_gateway", lambda: fixture.get_status().get("refusal") == "no_gateway")
    poll_until(lambda: get_lan_path() == "uplink", 30)
    log_message(fixture.summarize_status())
    return compare_values("uplink", get_lan_path())


run_test(check_fallback)
