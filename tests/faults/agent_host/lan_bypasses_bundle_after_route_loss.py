#!/usr/bin/python3 -B
"""AGENT-13, AGENT-10: while the agent reports lan_route=bundle, the LAN's packets do not leave through an uplink.

The default trigger is `ip route replace default via MODEM`, which DHCP and PPP hooks use to set an uplink's default
route. --link-restart sets stackbond0 down and up instead. --control does neither.
"""

import sys
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, count_lan_paths
from fixture.system import log_message, run_command


def check_lan_path():
    fixture = Fixture()
    fixture.connect_site()
    if not IS_CONTROL:
        run_command(
            (
                "ip link set stackbond0 down; ip link set stackbond0 up"
                if "--link-restart" in sys.argv
                else "ip route replace default via 10.1.0.1 dev wan0"
            ),
            "site",
        )
    time.sleep(30)
    counts = count_lan_paths(10)
    status = fixture.get_status()
    log_message(fixture.summarize_status())
    return (
        counts["uplink"] == 0,
        format_result(
            "0 of 10 LAN probes through an uplink, 30 s after the trigger",
            f"{counts}, with state={status['state']} lan_route={status['lan_route']}",
        ),
    )


run_test(check_lan_path)
