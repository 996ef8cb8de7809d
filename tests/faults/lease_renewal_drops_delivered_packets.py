#!/usr/bin/python3 -B
"""COUNT-1, BRIEF-3: a downstream packet that counts as delivered has reached the site.

The Internet sends the site 200 packets a second. The only server pauses for 65 s, so the agent gives up its addresses.
With --control it pauses for 55 s.
"""

import contextlib
import json
import signal
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, open_socket, open_udp_socket, run_command

OUTAGE_S = 55 if IS_CONTROL else 65
PORT = 9000
# Counts the packets that the agent writes while the router lacks their destination address.
COUNTER_RULESET = """table ip early {
  chain count_packets {
    type filter hook prerouting priority filter
    iifname "stackbond0" udp dport 9000 fib daddr type != local counter
  }
}
"""


def send_packets(address, duration_s):
    end_time = time.monotonic() + duration_s
    with open_socket("internet") as sender:
        while time.monotonic() < end_time:
            sender.sendto(b"data", (address, PORT))
            time.sleep(0.005)


def count_packets(receiver):
    packet_count = 0
    with contextlib.suppress(BlockingIOError):
        while receiver.recv(100):
            packet_count += 1
    return packet_count


def read_delivered_count(fixture):
    time.sleep(4)
    return json.loads(fixture.run_ctl("--json show bundle farm"))["down"]["delivered_packets"]


def check_delivered_count():
    fixture = Fixture()
    fixture.start_group()
    fixture.create_site()
    run_command(f"nft insert rule inet site protect_router udp dport {PORT} accept", "site")
    run_command("nft -f -", "site", input=COUNTER_RULESET)
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    address = fixture.get_status()["addresses"][0].split("/")[0]
    receiver = open_udp_socket("site", "0.0.0.0", PORT)
    initial_count = read_delivered_count(fixture)
    fixture.processes["server1"].send_signal(signal.SIGSTOP)
    send_packets(address, OUTAGE_S)
    fixture.processes["server1"].send_signal(signal.SIGCONT)
    send_packets(address, 12)
    delivered_count = read_delivered_count(fixture) - initial_count
    received_count = count_packets(receiver)
    log_message(run_command("nft list table ip early | grep counter", "site"))
    return received_count == delivered_count, format_result(f"{delivered_count} delivered packets", received_count)


run_test(check_delivered_count)
