#!/usr/bin/python3 -B
"""AGENT-9, TIME-2: a channel dials the records of the last DNS answer, and its site resumes within 3 s.

The published name has 24 A records, and the site has one channel. The operator replaces them with one new
address, and turns the former ones off 35 s later. With --control the name had only one former record. With --tcp the
channel uses TCP. The stall depends on the channel's random index into its addresses.
"""

import sys
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path, set_isp_filter
from fixture.system import log_message, measure_time_until, run_command

USES_TCP = "--tcp" in sys.argv
RECORD_COUNT = 24
MAX_STALL_S = 3
TRANSLATION_RULESET = """table ip published {
  chain translate_address {
    type nat hook prerouting priority dstnat
    iifname "eth0" meta l4proto { udp, tcp } th dport 4700 dnat to 192.0.2.1
  }
}
"""


def check_resume_time():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    fixture.start_group(published_address="bond.test:4700")
    former_addresses = [f"192.0.2.{100 + index}" for index in range(1 if IS_CONTROL else RECORD_COUNT)]
    new_addresses = ["192.0.2.200"]
    run_command("; ".join(f"ip address add {address} dev eth0" for address in former_addresses + new_addresses), "core")
    run_command("nft -f -", "core", input=TRANSLATION_RULESET)
    records = list(former_addresses)
    fixture.start_dns_server(records)
    fixture.add_subscriber(uplink_count=1)
    udp_rule = "udp dport 4700 drop\n" if USES_TCP else ""
    set_isp_filter(udp_rule)
    fixture.start_agent()
    fixture.wait_for_service()
    records[:] = new_addresses
    time.sleep(35)
    fixture.wait_for_service()
    set_isp_filter(f"{udp_rule}ip daddr {{ {', '.join(former_addresses)} }} drop")
    stall_s = measure_time_until(lambda: get_lan_path() == "bundle", 30)
    log_message(fixture.summarize_status())
    return stall_s is not None and stall_s <= MAX_STALL_S, format_result(f"service within {MAX_STALL_S} s", stall_s)


run_test(check_resume_time)
