#!/usr/bin/python3 -B
"""SUB-9, TIME-7: a site is back within 8 s of `subscriber resume`.

While the subscriber is suspended, its four uplinks lose their carriers once, for 0.5 s. With --repeated-flaps the
site has two uplinks, and one of them does so 20 times. --control leaves the flaps out.
"""

import sys
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, measure_time_until, run_command, wait_until


def flap_uplinks(indexes):
    for state in ("down", "up"):
        run_command("; ".join(f"ip link set modem{index} {state}" for index in indexes), "isp")
        time.sleep(0.5)


def check_resumption():
    fixture = Fixture()
    is_single_flap = "--repeated-flaps" not in sys.argv
    uplink_count = 4 if is_single_flap else 2
    fixture.create_site(uplink_count)
    fixture.start_group()
    fixture.add_subscriber(uplink_count=uplink_count)
    fixture.start_agent()
    fixture.wait_for_service()
    fixture.run_ctl("subscriber suspend farm")
    wait_until("the site is refused", lambda: fixture.get_status()["refusal"] == "suspended_subscriber", 15)
    time.sleep(10)
    if not IS_CONTROL:
        for _ in range(1 if is_single_flap else 20):
            flap_uplinks(range(uplink_count) if is_single_flap else [1])
    time.sleep(2 if is_single_flap else 10)
    fixture.run_ctl("subscriber resume farm")
    return_time_s = measure_time_until(lambda: get_lan_path() == "bundle", 200, interval_s=0.2)
    log_message(fixture.summarize_status())
    return (
        return_time_s is not None and return_time_s <= 8,
        format_result(
            "service within 8 s of `subscriber resume`",
            f"service after {return_time_s:.1f} s" if return_time_s is not None else "no service for 200 s",
        ),
    )


run_test(check_resumption)
