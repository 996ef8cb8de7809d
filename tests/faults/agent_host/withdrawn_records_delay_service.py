#!/usr/bin/python3 -B
"""AGENT-9, TIME-2: a channel dials the records of the last DNS answer.

The published name has 24 A records, and the site has one channel. The operator replaces them with one new address.
With --control the name had only one former record. --tcp and --udp select the channel's transport. The delay depends on
the channel's random index into its addresses.
"""

import sys
import threading
import time
from functools import partial

from fixture.runner import IS_CONTROL, format_result, run_cases
from fixture.site_router import Fixture, get_lan_path, set_isp_filter
from fixture.system import log_message, measure_time_until, poll_until, run_command, wait_until

FORMER_ADDRESSES = [f"192.0.2.{100 + index}" for index in range(1 if IS_CONTROL else 24)]
NEW_ADDRESSES = ["192.0.2.200"]
MAX_STALL_S = 3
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


def format_udp_rule(uses_tcp):
    return "udp dport 4700 drop\n" if uses_tcp else ""


def connect_site(uses_tcp):
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    fixture.start_group(published_address="bond.test:4700")
    run_command("; ".join(f"ip address add {address} dev eth0" for address in FORMER_ADDRESSES + NEW_ADDRESSES), "core")
    run_command("nft -f -", "core", input=TRANSLATION_RULESET)
    records = ObservedRecords(FORMER_ADDRESSES)
    fixture.start_dns_server(records)
    fixture.add_subscriber(uplink_count=1)
    set_isp_filter(format_udp_rule(uses_tcp))
    fixture.start_agent()
    fixture.wait_for_service()
    return fixture, records


def block_former_addresses(uses_tcp):
    set_isp_filter(f"{format_udp_rule(uses_tcp)}ip daddr {{ {', '.join(FORMER_ADDRESSES)} }} drop")


def check_resume_time(uses_tcp):
    """The former addresses become unreachable 35 s after their replacement."""
    fixture, records = connect_site(uses_tcp)
    records.addresses = NEW_ADDRESSES
    time.sleep(35)
    fixture.wait_for_service()
    block_former_addresses(uses_tcp)
    stall_s = measure_time_until(has_service, 30)
    log_message(fixture.summarize_status())
    return stall_s is not None and stall_s <= MAX_STALL_S, format_result(f"service within {MAX_STALL_S} s", stall_s)


def check_return_time(uses_tcp):
    """They become unreachable 8 s before their replacement. The delay counts from the agent's next DNS query."""
    fixture, records = connect_site(uses_tcp)
    block_former_addresses(uses_tcp)
    poll_until(has_service, 8)
    records.addresses = NEW_ADDRESSES
    records.query_event.clear()
    wait_until("the agent has queried the new records", lambda: has_service() or records.query_event.is_set())
    delay_s = measure_time_until(has_service, 40)
    log_message(fixture.summarize_status())
    return delay_s is not None and delay_s <= MAX_DELAY_S, format_result(f"service within {MAX_DELAY_S} s", delay_s)


CASES = {
    "withdrawn_records_delay_redial": partial(check_resume_time, uses_tcp="--tcp" in sys.argv),
    "withdrawn_records_prolong_outage": partial(check_return_time, uses_tcp="--udp" not in sys.argv),
}
run_cases(CASES)
