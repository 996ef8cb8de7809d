#!/usr/bin/python3 -B
"""AGENT-3: a backup channel is used only when all others have failed for 200 ms.

A site has a geostationary channel that loses 1% of its datagrams independently, and a backup channel of 30 ms. It
carries 50 packets per second in each direction in turn. With --metered the second channel is metered. --control has
no loss.
"""

import sys
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group
from fixture.system import wait_until


def check_backup_share():
    group = Group()
    group.add_servers(1)
    site = group.create_site((300, 30))
    site.set_last_channel_policy("metered" if "--metered" in sys.argv else "backup")
    site.start_process()
    wait_until("the site has service", lambda: site.has_service(timeout_s=1))
    time.sleep(3)
    site.channels[0].set_loss(0 if IS_CONTROL else 0.01)
    percents = {
        direction: site.measure_last_channel_percent(direction, packets_per_second=50, duration_s=30)
        for direction in ("down", "up")
    }
    return max(percents.values()) < 4, format_result("under 4% of the bytes on the second channel", percents)


run_test(check_backup_share)
