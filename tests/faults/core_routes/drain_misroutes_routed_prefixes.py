#!/usr/bin/python3 -B
"""MAINT-1, GATEWAY-12: a gateway's drain loses no packet, and the routers follow the routed prefixes.

8,000 subscribers have one routed /56 each. Eleven connected sites, one in each shard of core-3, have 16 each. The test
drains and undrains core-3-gateway at most three times, and counts only the downstream packets that were sent more than
5 s after the shards had moved. --control leaves out the 8,000 subscribers. --crash kills the gateway instead.
"""

import ipaddress
import os
import signal
import sys
import time

from fixture.routed_group import CORE_NAMES, INTERNET_IPV6_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message, run_command, wait_until

SUBSCRIBER_COUNT = int(os.environ.get("SUBSCRIBER_COUNT", 8000))
SETTLING_S = 5
OBSERVATION_S = 10


def make_prefix(index):
    return f"{ipaddress.ip_address('2001:db8:110::') + (index << 72)}/56"


def test_drain():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    if not IS_CONTROL:
        deployment.import_subscribers([make_prefix(index) for index in range(SUBSCRIBER_COUNT)])
    destinations = []
    for index, shard_id in enumerate(deployment.read_placement()["core-3"][0]):
        prefixes = [make_prefix(50000 + 16 * index + offset) for offset in range(16)]
        site = f"site-{index}"
        deployment.add_site(site, f"--address 100.64.{8 * shard_id - 1}.200 --routed-prefixes {','.join(prefixes)}")
        addresses = [prefix.replace("/56", "1") for prefix in prefixes]
        run_command("\n".join(f"ip address add {address} dev lo" for address in addresses), site)
        destinations += [(site, address) for address in addresses]

    def measure_loss(duration_s):
        streams = [
            Stream("internet", INTERNET_IPV6_ADDRESS, site, address, packet_rate=4)
            for site, address in destinations
            for _ in range(2)
        ]
        traffic = Traffic(streams)
        time.sleep(duration_s)
        traffic.stop_traffic(1)
        for stream in streams:
            stream.send_socket.close()
            stream.receive_socket.close()
        return [stream for stream in streams if stream.list_missing_numbers()], len(streams)

    wait_until("every routed prefix receives its packets", lambda: not measure_loss(2)[0], 80)
    commands = ["kill"] if "--crash" in sys.argv else ["drain", "undrain"] * 3
    for command in commands:
        if command == "kill":
            deployment.stop_service("core-3", "gateway", signal.SIGKILL)
        else:
            deployment.run_ctl(f"{command} core-3-gateway")
        deployment.wait_for_placement(3 if command == "undrain" else 2, stable_s=SETTLING_S)
        lossy_streams, stream_count = measure_loss(OBSERVATION_S)
        missing_count = sum(len(stream.list_missing_numbers()) for stream in lossy_streams)
        log_message(f"{command}: {len(lossy_streams)} of {stream_count} flows miss {missing_count} packets")
        if lossy_streams:
            break
    for stream in lossy_streams[:3]:
        log_message(stream.format_summary())
        log_message("router-1: " + run_command(f"ip route get fibmatch {stream.destination} 2>&1 || true", "router-1"))
    if lossy_streams:
        bundle = deployment.query_ctl(f"show bundle {lossy_streams[0].receiver}")
        log_message(
            f"{bundle['name']}: holder {bundle['gateway']}, down {bundle['down']}, outages {bundle['gateway_outages']}"
        )
        log_message("status: " + deployment.try_ctl("status").stderr)
    overflow_count = sum(
        deployment.get_log_path(host, "bird").read_text().count("Kernel dropped some netlink messages")
        for host in CORE_NAMES
    )
    log_message(f"the hosts' BIRD logs report {overflow_count} netlink overflows")
    longest_stall_s = max((stream.get_longest_stall() for stream in lossy_streams), default=0)
    return not lossy_streams, (
        f"expected: no packet lost from {SETTLING_S} s after the shards have moved; got: after `{command}`, "
        f"{len(lossy_streams)} of {stream_count} flows lost {missing_count} packets, with a stall of "
        f"{longest_stall_s:.1f} s "
        f"in {OBSERVATION_S} s"
    )


run_test(test_drain)
