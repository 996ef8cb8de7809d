#!/usr/bin/python3 -B
"""AGENT-1, ORDER-8: a site survives the loss of one IPv6 channel while its other uplink works.

The trigger ends the preferred lifetime of wan1's address, which stays valid and usable. wan0 then loses its carrier.
--control keeps the address preferred.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture, count_lan_paths
from fixture.system import log_message, run_command


def check_service():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group(published_address="[2001:db8:f::1]:4700")
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    if not IS_CONTROL:
        run_command("ip address change 2001:db8:a1::2/64 dev wan1 preferred_lft 0", "site")
    run_command("ip link set modem0 down", "isp")
    time.sleep(10)
    # A failure of this command is a setup error: wan1 must still reach the Internet from its own address.
    run_command(f"ping -c 1 -W 2 -I 2001:db8:a1::2 {INTERNET_ADDRESSES[6]}", "site")
    counts = count_lan_paths(10)
    log_message(fixture.summarize_status())
    log_message(run_command("ip -6 route get 2001:db8:f::1 oif wan1", "site").strip())
    return (
        counts["bundle"] == 10,
        format_result("10 of 10 LAN probes through the bundle, 10 s after wan0 failed", str(counts)),
    )


run_test(check_service)
