#!/usr/bin/python3 -B
"""COUNT-1, BRIEF-3: a downstream packet that counts as delivered has reached the site.

The Internet sends the site 200 packets a second. The only server pauses for 65 s, so the agent gives up its addresses.
With --control it pauses for 55 s.
"""

from fixture.paused_downstream import compare_delivered_count
from fixture.runner import IS_CONTROL, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, run_command

OUTAGE_S = 55 if IS_CONTROL else 65
# Counts the packets that the agent writes while the router lacks their destination address.
COUNTER_RULESET = """table ip early {
  chain count_packets {
    type filter hook prerouting priority filter
    iifname "stackbond0" udp dport 9000 fib daddr type != local counter
  }
}
"""


def check_delivered_count():
    fixture = Fixture()
    fixture.start_group()
    fixture.create_site()
    run_command("nft -f -", "site", input=COUNTER_RULESET)
    result = compare_delivered_count(fixture, OUTAGE_S)
    log_message(run_command("nft list table ip early | grep counter", "site"))
    return result


run_test(check_delivered_count)
