#!/usr/bin/python3 -B
"""BRIEF-5: a server whose `max_tcp_channels` is reached refuses a further channel explicitly.

One server has room for one TCP channel, and two sites without UDP dial it. The second must be told why it has no
service, and must get service when the first has left. --control has room for both.
"""

import signal

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.server_group import PUBLISHED_ADDRESS, Group
from fixture.system import poll_until, run_command


def check_promise():
    group = Group()
    group.add_servers(1, workers=1, max_tcp_channels=2 if IS_CONTROL else 1)
    run_command(f"nft add rule ip core ingress ip daddr {PUBLISHED_ADDRESS} udp dport 4700 drop")
    first_site = group.connect_sites(1, (None,))[0]
    second_site = group.create_site((None,))
    second_site.start_process()
    poll_until(lambda: "channel_limit" in second_site.read_log() or "has joined" in second_site.read_log(), 15)
    log_text = second_site.read_log()
    first_site.stop_process(signal.SIGKILL)
    return compare_values(
        {"is_refused": not IS_CONTROL, "has_joined": IS_CONTROL, "has_later_service": True},
        {
            "is_refused": "channel_limit" in log_text,
            "has_joined": "has joined" in log_text,
            "has_later_service": bool(poll_until(second_site.has_service, 20)),
        },
    )


run_test(check_promise)
