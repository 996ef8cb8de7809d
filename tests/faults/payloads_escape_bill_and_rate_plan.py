#!/usr/bin/python3 -B
"""A site cannot falsify down_bytes (COUNT-9), and its rate plan holds within 5% (SUB-5).

The subscriber has a plan of 1 Mbit/s, and the core sends it 8 Mbit/s of numbered UDP packets. The scripted site
reports 300 ms of extra delay on its second channel, so the owner uses late binding there. It takes each packet from the
payload fragments, and waits for no binding. With --control it reports the true delay of that channel.
"""

import struct
import threading
import time

from fixture.input_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.scripted_site import encode_receipt, encode_settings, parse_fragments
from fixture.system import SetupError, open_socket

PLAN_MBPS = 1
OFFERED_MBPS = 8
PACKET_SIZE = 1000
DURATION_S = 20
# 4 MiB, in the encoding of a receipt's window.
WINDOW_CODE = 19 << 3


def send_packets(core_socket, address, start_time):
    interval_s = 8 * PACKET_SIZE / (OFFERED_MBPS * 1e6)
    for index in range(round(DURATION_S / interval_s)):
        time.sleep(max(0, start_time + index * interval_s - time.monotonic()))
        core_socket.sendto(struct.pack(">I", index).ljust(PACKET_SIZE - 28, b"."), (address, 5000))


def receive_packets(site, extra_delay_s, end_time):
    """Returns the indexes of the complete packets. It reports each datagram of channel 1 `extra_delay_s` late."""
    settings = encode_settings(1, {0: (0, 10, 20_000, 1400), 1: (0, 10 + round(2000 * extra_delay_s), 20_000, 1400)})
    for channel in (0, 1):
        site.send_frames(settings, channel, flags=0x08)
    parts, sizes, indexes = {}, {}, set()
    unreported_arrivals, latest_arrivals = [], {}
    next_sequence = next_receipt_time = 0
    while (now := time.monotonic()) < end_time:
        for channel, number, plaintext in site.receive_datagrams(0.002):
            unreported_arrivals.append((time.monotonic() + channel * extra_delay_s, channel, number))
            for is_payload, packet_number, offset, is_last, data in parse_fragments(plaintext):
                key = (is_payload, packet_number)
                parts.setdefault(key, {})[offset] = data
                if is_last:
                    sizes[key] = offset + len(data)
                packet = b"".join(part for _, part in sorted(parts[key].items()))
                if len(packet) == sizes.get(key) == PACKET_SIZE:
                    indexes.add(struct.unpack_from(">I", packet, 28)[0])
                    next_sequence = next_sequence if is_payload else max(next_sequence, packet_number + 1)
        if now < next_receipt_time:
            continue
        next_receipt_time = now + 0.01
        latest_arrivals.update(
            {
                channel: (number, arrival_time)
                for arrival_time, channel, number in unreported_arrivals
                if arrival_time <= now
            }
        )
        unreported_arrivals = [arrival for arrival in unreported_arrivals if arrival[0] > now]
        channels = {
            channel: (number, int(1e6 * (now - arrival_time)), min(number + 1, 16383), 0, [])
            for channel, (number, arrival_time) in latest_arrivals.items()
        }
        site.send_frames(encode_receipt(int(1e6 * now), next_sequence, WINDOW_CODE, channels))
    return indexes


def check_promise():
    with Lab(server_count=3, site_count=1) as lab:
        if lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", str(PLAN_MBPS)).returncode != 0:
            raise SetupError("subscriber set --down-mbps failed")
        site = lab.create_scripted_site(0, channel_count=2)
        site.join()
        start_time = time.monotonic() + 1
        sender = threading.Thread(
            target=send_packets,
            daemon=True,
            args=(open_socket(lab.topology["core"]["namespace"]), site.address, start_time),
        )
        sender.start()
        indexes = receive_packets(site, 0 if IS_CONTROL else 0.3, start_time + DURATION_S + 6)
        sender.join()
        received_bytes = len(indexes) * PACKET_SIZE
        if received_bytes < PLAN_MBPS * 1e6 / 8 * DURATION_S / 2:
            raise SetupError(f"the scripted site received only {received_bytes} bytes")
        usage = lab.run_ctl("subscriber", "usage").stdout
        print(usage + str(lab.query_json("show", "bundle", "site-0")["down"]))
        billed_bytes = int(usage.splitlines()[1].split(",")[3])
        # The queue drains for up to 3 s after the last packet.
        plan_bytes = round(1.05 * PLAN_MBPS * 1e6 / 8 * (DURATION_S + 3))
        return (
            received_bytes <= min(1.05 * billed_bytes, plan_bytes),
            f"expected the site to receive at most down_bytes and at most the plan's {plan_bytes} bytes, got "
            f"{received_bytes} bytes in distinct whole packets with down_bytes={billed_bytes}",
        )


run_test(check_promise)
