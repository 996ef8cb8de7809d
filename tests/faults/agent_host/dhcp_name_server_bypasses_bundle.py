#!/usr/bin/python3 -B
"""The LAN reaches its resolver through the bundle, whichever name server a modem leases.

The router has systemd-networkd with DHCP=ipv4. wan0's modem names the public resolver that the LAN uses too, as with
8.8.8.8. Then that modem's line fails, and finally the subscriber is suspended. With --control the modem names itself.
"""

import time

from fixture.dhcp_modem import start_dhcp_server, start_networkd
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture, get_lan_path, set_isp_filter
from fixture.system import log_message, run_command, wait_until


def check_resolver_path():
    fixture = Fixture()
    fixture.create_site(has_static_addresses=False)
    fixture.start_group()
    fixture.add_subscriber()
    start_dhcp_server(0, "10.1.0.2", "255.255.255.0", "10.1.0.1", "10.1.0.1" if IS_CONTROL else INTERNET_ADDRESSES[4])
    start_dhcp_server(1, "10.1.1.2", "255.255.255.0", "10.1.1.1", "10.1.1.1")
    fixture.start_agent()
    start_networkd(fixture)
    wait_until(
        "both channels are up",
        lambda: [channel["state"] for channel in fixture.get_status().get("channels", [])] == ["up", "up"],
    )
    log_message(run_command("ip route", "site"))
    paths = {"connected": get_lan_path()}
    set_isp_filter('iifname "modem0" drop\noifname "modem0" drop')
    time.sleep(4)
    log_message(fixture.summarize_status())
    paths["wan0_failed"] = get_lan_path()
    set_isp_filter("")
    fixture.run_ctl("subscriber suspend farm")
    wait_until("the agent blocks the LAN", lambda: fixture.get_status()["lan_route"] == "blocked")
    paths["suspended"] = get_lan_path()
    return compare_values({"connected": "bundle", "wan0_failed": "bundle", "suspended": "none"}, paths)


run_test(check_resolver_path)
