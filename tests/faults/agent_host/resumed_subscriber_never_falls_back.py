#!/usr/bin/python3 -B
"""AGENT-5: a subscriber that is not suspended falls back after 5 s without service.

The gateway crashes, and the operator resumes a subscriber that was suspended. The servers then refuse the site with
no_gateway instead of suspended_subscriber.
"""

import signal
from functools import partial

from fixture.runner import IS_CONTROL, compare_values, run_cases
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, poll_until, wait_until


def resume_with_running_agent(fixture):
    """With --control the resumption precedes the crash."""
    if IS_CONTROL:
        fixture.run_ctl("subscriber resume farm")
        wait_until("the site has the outage policy", lambda: fixture.get_status()["fallback_after_s"] == 5)
    fixture.stop_process("gateway", signal.SIGKILL)
    fixture.run_ctl("subscriber resume farm")


def resume_with_stopped_agent(fixture):
    """With --control the agent keeps running."""
    if not IS_CONTROL:
        fixture.stop_process("agent")
    fixture.stop_process("gateway", signal.SIGKILL)
    fixture.run_ctl("subscriber resume farm")
    if not IS_CONTROL:
        fixture.start_agent()


def check_fallback(crash_gateway_and_resume):
    fixture = Fixture()
    fixture.connect_site_with_fallback(5)
    fixture.run_ctl("subscriber suspend farm")
    wait_until("the site knows of the suspension", lambda: fixture.get_status()["refusal"] == "suspended_subscriber")
    crash_gateway_and_resume(fixture)
    wait_until("the servers refuse with no_gateway", lambda: fixture.get_status().get("refusal") == "no_gateway")
    poll_until(lambda: get_lan_path() == "uplink", 30)
    log_message(fixture.summarize_status())
    return compare_values("uplink", get_lan_path())


CASES = {
    "resumed_site_never_falls_back": partial(check_fallback, resume_with_running_agent),
    "restarted_resumed_site_never_falls_back": partial(check_fallback, resume_with_stopped_agent),
}
run_cases(CASES)
