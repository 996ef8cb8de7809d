#!/usr/bin/python3 -B
"""AGENT-13: `stackbond-agent status` drops a refusal when the term continues, also while the ledger is still down.

The ledger is paused, and then the owner until the agent shows no_quorum. With --control the owner keeps running.
"""

import signal
import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.server_group import Group
from fixture.system import poll_until, wait_until


def check_status():
    group = Group()
    group.add_servers(2)
    (site,) = group.connect_sites(1)
    owner = group.find_owner(site)

    def has_refusal():
        return "no_quorum" in site.get_status_text()

    group.ledger.send_signal(signal.SIGSTOP)
    time.sleep(3)
    if not IS_CONTROL:
        owner.send_signal(signal.SIGSTOP)
        wait_until("the status has no_quorum", lambda: not site.has_service(0.2) and has_refusal(), 15)
        owner.send_signal(signal.SIGCONT)
    wait_until("the site has service", site.has_service, 10)
    poll_until(lambda: site.has_service() and not has_refusal(), 8)
    return compare_values({"status has no_quorum": False}, {"status has no_quorum": has_refusal()})


run_test(check_status)
