#!/usr/bin/python3 -B
"""ORDER-17, BRIEF-3: only an idle bundle may lose its slot, and a healthy owner must lose no packet.

A site is silent for just over idle_timeout_s. The ledger is paused 0.4 s before that timeout. The site returns and
carries traffic for 10 s, and then the ledger continues. --control pauses the ledger 3 s before the timeout.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import wait_until

IDLE_TIMEOUT_S = 60


def check_promise():
    group = Group()
    group.add_servers(3)
    site = group.connect_sites(1, (10, 30))[0]
    # The owner hears the site until the outage starts.
    stream = Stream(site, "up", 100, 300)
    time.sleep(6)
    for channel in site.channels:
        channel.set_loss(1)
    idle_time = time.monotonic() + IDLE_TIMEOUT_S
    finish_streams([stream], 0)
    time.sleep(idle_time - (3 if IS_CONTROL else 0.4) - time.monotonic())
    group.ledger.send_signal(signal.SIGSTOP)
    time.sleep(idle_time + 2 - time.monotonic())
    for channel in site.channels:
        channel.set_loss(0)
    wait_until("the site has service", site.has_service, 20)
    stream = Stream(site, "down", 100, 300)
    time.sleep(10)
    group.ledger.send_signal(signal.SIGCONT)
    time.sleep(6)
    (result,) = finish_streams([stream])
    bundle = site.get_bundle()
    reasons = [epoch["reason"] for epoch in reversed(bundle["epochs"])]
    print("counters:", {reason: count for reason, count in bundle["down"]["lost_packets_by_reason"].items() if count})
    return result["missing"] == 0, (
        f"expected 0 missing downstream packets; got {result['missing']} of {result['sent']}, "
        f"a pause of {result['max_pause_ms']} ms, and the epoch reasons {reasons}"
    )


run_test(check_promise)
