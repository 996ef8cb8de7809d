#!/usr/bin/python3 -B
"""AGENT-9: a site without service dials the records of the last DNS answer.

The published name has 24 A records, and the site has one channel. Those addresses become unreachable, and 8 s later the
operator publishes one other. The delay counts from the agent's next DNS query. With --control the name had only one
former record. UDP is blocked unless --udp is given. The delay depends on a random index into the addresses.
"""

import sys
import threading

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path, set_isp_filter
from fixture.system import log_message, measure_time_until, poll_until, run_command, wait_until

USES_TCP = "--udp" not in sys.argv
RECORD_COUNT = 24
# Covers one failed attempt, and a move to TCP.
MAX_DELAY_S = 15
TRANSLATION_RULESET = """table ip published {
  chain translate_address {
    type nat hook prerouting priority dstnat
    iifname "eth0" meta l4proto { udp, tcp } th dport 4700 dnat to 192.0.2.1
  }
}
"""


class ObservedRecords:
    """Sets `query_event` when the DNS server reads `addresses`."""

    def __init__(self, addresses):
        self.addresses = addresses
        self.query_event = threading.Event()

    def __iter__(self):
        self.query_event.set()
        return iter(self.addresses)


def has_service():
    return get_lan_path() == "bundle"


def check_return_time():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    fixture.start_group(published_address="bond.test:4700")
    former_addresses = [f"192.0.2.{100 + index}" for index in range(1 if IS_CONTROL else RECORD_COUNT)]
    new_addresses = ["192.0.2.200"]
    run_command("; ".join(f"ip address add {address} dev eth0" for address in former_addresses + new_addresses), "core")
    run_command("nft -f -", "core", input=TRANSLATION_RULESET)
    records = ObservedRecords(former_addresses)
    fixture.start_dns_server(records)
    fixture.add_subscriber(uplink_count=1)
    udp_rule = "udp dport 4700 drop\n" if USES_TCP else ""
    set_isp_filter(udp_rule)
    fixture.start_agent()
    fixture.wait_for_service()
    set_isp_filter(f"{udp_rule}ip daddr {{ {', '.join(former_addresses)} }} drop")
    poll_until(has_service, 8)
    records.addresses = new_addresses
    records.query_event.clear()
    wait_until("the agent has queried the new records", lambda: has_service() or records.query_event.is_set())
    delay_s = measure_time_until(has_service, 40)
    log_message(fixture.summarize_status())
    return delay_s is not None and delay_s <= MAX_DELAY_S, format_result(f"service within {MAX_DELAY_S} s", delay_s)


run_test(check_return_time)
