#!/usr/bin/python3 -B
"""RADIUS-12, RADIUS-7: `down_bytes` is what was sent toward the site, so it is not below what the site has received.

The core sends 4 Mbit/s to a site, and its session is ended five times by a Disconnect, or with --restart-agent by a
restart of the agent. Nothing fails. --control ends no session.
"""

import socket
import subprocess
import sys
import threading
import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until

PACKET_SIZE = 1000
HEADER_SIZE = 28
PACKETS_PER_SECOND = 500
# Prints the number of distinct datagrams after 8 s without one.
RECEIVER = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("", 9000))
print("ready", flush=True)
receiver.settimeout(8)
payloads = set()
try:
    while True:
        payloads.add(receiver.recv(2000)[:8])
except TimeoutError:
    print(len(payloads))
"""


def send_packets(address, stop_event):
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind(("198.18.0.1", 0))
    for index in range(120 * PACKETS_PER_SECOND):
        sender.sendto(index.to_bytes(8, "big").ljust(PACKET_SIZE - HEADER_SIZE), (address, 9000))
        if stop_event.wait(1 / PACKETS_PER_SECOND):
            return


def test_down_bytes_after_session_ends():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.add_subscriber("farm")
    group.start_connector(settings="interim_interval_s = 1")
    group.start_site("farm")
    wait_until("the session has started", lambda: server.list_records("farm", "Start"), 30)
    time.sleep(2)
    receiver = subprocess.Popen(["ip", "netns", "exec", "farm", sys.executable, "-c", RECEIVER], stdout=subprocess.PIPE)
    receiver.stdout.readline()
    stop_event = threading.Event()
    threading.Thread(target=send_packets, args=(group.get_subscriber("farm")["address"], stop_event)).start()
    for _ in range(5):
        time.sleep(4.7)
        if "--restart-agent" in sys.argv:
            group.stop_process("agent-farm")
            group.start_again("agent-farm")
        elif not IS_CONTROL:
            group.apply_request("disconnect", "User-Name = farm")
    time.sleep(5)
    stop_event.set()
    received_bytes = int(receiver.stdout.readline()) * PACKET_SIZE
    (usage,) = group.run_ctl("subscriber usage")["usage"]
    accounted_bytes = sum({record["session_id"]: record["down_bytes"] for record in server.records}.values())
    log_message(f"received {received_bytes} bytes; usage: {usage}; RADIUS sessions: {accounted_bytes} bytes")
    log_message(f"counters: {group.run_ctl('show bundle farm')['down']}")
    return compare_values(
        {"received bytes that down_bytes lacks": 0},
        {"received bytes that down_bytes lacks": max(received_bytes - usage["down_bytes"], 0)},
    )


run_test(test_down_bytes_after_session_ends)
