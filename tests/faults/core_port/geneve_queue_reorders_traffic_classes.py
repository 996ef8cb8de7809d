#!/usr/bin/python3 -B
"""BRIEF-2: a bundle's packets must reach the core in sequence order, also if they wait in the gateway's qdisc.

The port is Geneve. A token bucket gives the holder's interface a line rate. Its child is `pfifo_head_drop`, which
stands for Debian's `fq_codel`: the gateway replaces both with `pfifo_fast`. The site sends bursts on two flows, one
with the code point AF21 of OpenSSH. The router reads the sequence numbers. --control uses `pfifo`, which stays.
"""

import contextlib
import os
import select
import socket
import struct
import threading
import time

from fixture.geneve_group import POSITION_OPTION
from fixture.routed_group import INTERNET_ADDRESS, PLAN, Deployment
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import open_tun
from fixture.system import SetupError, open_udp_socket, run_command

GENEVE_PLAN = PLAN.replace('"10.0.0.253", ', "").replace('"fd00::253", ', "").replace(
    "hosts = [", 'geneve_device = "eth0"\nhosts = ['
)
GENEVE_PORT = 6081
TRAFFIC_CLASSES = (0x48, 0)
BURST_COUNT, BURST_SIZE = 100, 10


def run_tunnels(udp_socket, descriptors, numbers):
    """`descriptors` has a TUN device per gateway address. Appends each upstream sequence number to `numbers`."""
    addresses = {descriptor: address for address, descriptor in descriptors.items()}
    while True:
        for source in select.select([udp_socket, *addresses], [], [])[0]:
            with contextlib.suppress(OSError):
                if source is udp_socket:
                    datagram, (address, _) = udp_socket.recvfrom(2048)
                    if datagram[0] and datagram[8:11] == POSITION_OPTION:
                        numbers.append(struct.unpack_from("!Q", datagram, 20)[0])
                    os.write(descriptors[address], datagram[8 + 4 * datagram[0]:])
                else:
                    packet = os.read(source, 2048)
                    header = struct.pack("!2xH4x", 0x0800 if packet[0] >> 4 == 4 else 0x86DD)
                    udp_socket.sendto(header + packet, (addresses[source], GENEVE_PORT))


def start_tunnels(group, numbers):
    """Replaces the router's Geneve devices with TUN devices, so that no kernel module is needed."""
    (group.get_directory("router-2") / "geneve.ip").unlink()
    for name in [*group.core_names, "router-2"]:
        run_command(f"ip -n {name} link set eth0 mtu 1556; ip -n switch link set {name} mtu 1556")
    descriptors = {f"10.0.0.{host_id}": open_tun(f"sbgeneve{host_id}", "router-2") for host_id in (1, 2, 3)}
    run_command("for id in 1 2 3; do ip link set sbgeneve$id up; done", "router-2")
    udp_socket = open_udp_socket("router-2", "0.0.0.0", GENEVE_PORT)
    threading.Thread(target=run_tunnels, args=(udp_socket, descriptors, numbers), daemon=True).start()


def check_promise():
    group = Deployment(GENEVE_PLAN, router_names=["router-2"])
    numbers = []
    group.start_group(before_start=lambda: start_tunnels(group, numbers))
    group.wait_for_placement()
    address, _ = group.add_site("site")
    holder = group.get_holder("site")
    run_command(
        "tc qdisc replace dev eth0 root handle 1: tbf rate 200mbit burst 3200 limit 1000000; "
        f"tc qdisc replace dev eth0 parent 1:1 {'pfifo' if IS_CONTROL else 'pfifo_head_drop'} limit 1000",
        holder,
    )
    # A veth device would reorder the packets that different CPUs dequeue, unless one CPU receives them all.
    cpu_word_index, cpu_bit_index = divmod(min(os.sched_getaffinity(0)), 32)
    cpu_mask = f"{1 << cpu_bit_index:x}" + ",00000000" * cpu_word_index
    run_command(f"echo {cpu_mask} | tee /sys/class/net/{holder}/queues/rx-*/rps_cpus", "switch")
    time.sleep(3)
    receiver = open_udp_socket("internet", INTERNET_ADDRESS)
    senders = [open_udp_socket("site", address) for _ in TRAFFIC_CLASSES]
    for sender, traffic_class in zip(senders, TRAFFIC_CLASSES):
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, traffic_class)
    numbers.clear()
    for _ in range(BURST_COUNT):
        for sender in senders * BURST_SIZE:
            sender.sendto(bytes(1000), receiver.getsockname())
        time.sleep(0.05)
    time.sleep(1)
    print(run_command("tc -s qdisc show dev eth0", holder))
    if len(numbers) < BURST_COUNT:
        raise SetupError(f"the router has received only {len(numbers)} upstream datagrams")
    inversions = [pair for pair in zip(numbers, numbers[1:]) if pair[1] <= pair[0]]
    print(f"received={len(numbers)} first inversions={inversions[:5]}")
    return not inversions, format_result("0 sequence numbers after a higher one", len(inversions))


run_test(check_promise)
