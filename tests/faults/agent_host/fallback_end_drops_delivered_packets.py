#!/usr/bin/python3 -B
"""COUNT-1, BRIEF-3: a downstream packet that counts as delivered has reached the site.

The router has strict reverse-path filtering, and falls back after 5 s. The Internet sends the site 200 packets a
second, and the only server pauses for 10 s. With --control the site never falls back.
"""

from fixture.paused_downstream import compare_delivered_count
from fixture.runner import IS_CONTROL, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, run_command

OUTAGE_S = 10


def check_delivered_count():
    fixture = Fixture()
    fixture.start_group()
    fixture.create_site()
    run_command("sysctl -qw net.ipv4.conf.all.rp_filter=1", "site")
    if not IS_CONTROL:
        fixture.run_ctl("outage-policy set --fallback-after 5")
    result = compare_delivered_count(fixture, OUTAGE_S)
    log_message(run_command("nstat -asz TcpExtIPReversePathFilter", "site"))
    return result


run_test(check_delivered_count)
