#!/usr/bin/python3 -B
"""AGENT-13: `stackbond-agent status` shows a refusal only while the site lacks service.

The owner is paused for 2 s while the ledger is down, so the other server refuses with no_quorum. The owner continues
its term, and the ledger returns. With --control the ledger keeps running.
"""

import signal
import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.server_group import Group
from fixture.system import log_message, wait_until


def check_status():
    group = Group()
    group.add_servers(2)
    (site,) = group.connect_sites(1)
    owner = group.find_owner(site)
    if not IS_CONTROL:
        group.ledger.send_signal(signal.SIGSTOP)
    time.sleep(3)
    owner.send_signal(signal.SIGSTOP)
    time.sleep(2)
    owner.send_signal(signal.SIGCONT)
    time.sleep(3)
    group.ledger.send_signal(signal.SIGCONT)
    wait_until("the site has service", site.has_service, 10)
    time.sleep(20)
    log_message(text := site.get_status_text())
    actual = {"has service": site.has_service(), "status has no_quorum": "no_quorum" in text}
    return compare_values({"has service": True, "status has no_quorum": False}, actual)


run_test(check_status)
