#!/usr/bin/python3 -B
"""MAINT-9, BRIEF-3, BRIEF-9: after a group key change, a site's session must survive a short outage of its uplink.

Each site sends numbered echo requests, and its uplink drops everything for 2.1 to 2.7 s. No server, gateway or ledger
member fails. With --control, the group key does not change beforehand.
"""

import re
import subprocess
import time

from fixture.ledger_group import CORE_ADDRESS, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import run_command

SITE_NAMES = [f"farm{index}" for index in range(24)]
PACKET_COUNT = 400
MIN_OUTAGE_TIME_MS = 2100
OUTAGE_STEP_MS = 25
MAX_ROUND_COUNT = 6
# The core's ends of the uplinks.
UPLINK_DEVICES = ", ".join(f"site{index + 1}" for index in range(len(SITE_NAMES)))


def run_outage(group: Group) -> dict[str, int]:
    """Returns the number of echo requests without a reply, for each site that has any."""
    pings = {
        name: subprocess.Popen(
            f"ip netns exec {name} ping -i 0.02 -c {PACKET_COUNT} -W 3 -I stackbond0 {CORE_ADDRESS}".split(),
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        for name in SITE_NAMES
    }
    time.sleep(1.5)
    elements = ", ".join(
        f"172.16.{index + 1}.2 timeout {MIN_OUTAGE_TIME_MS + OUTAGE_STEP_MS * index}ms"
        for index in range(len(SITE_NAMES))
    )
    run_command(f"nft 'add element netdev cut uplinks {{ {elements} }}'")
    outputs = {name: ping.communicate()[0] for name, ping in pings.items()}
    print("longest round trip in ms:", max(map(float, re.findall(r"time=([\d.]+) ms", "".join(outputs.values())))))
    missing = {
        name: PACKET_COUNT - len(set(re.findall(r"bytes from .* icmp_seq=(\d+)", output)))
        for name, output in outputs.items()
    }
    return {name: count for name, count in missing.items() if count}


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    for name in SITE_NAMES:
        group.add_subscriber(name)
    group.start_data_plane()
    for name in SITE_NAMES:
        group.start_site(name)
    group.wait_for_traffic(*SITE_NAMES)
    run_command(
        "nft 'table netdev cut { set uplinks { type ipv4_addr; flags timeout; }; "
        + "".join(
            f"chain {hook} "
            f"{{ type filter hook {hook} devices = {{ {UPLINK_DEVICES} }} priority 0; ip {field} @uplinks drop; }}; "
            for hook, field in (("ingress", "saddr"), ("egress", "daddr"))
        )
        + "}'"
    )
    time.sleep(2)
    if not IS_CONTROL:
        group.change_group_key()
    missing: dict[str, int] = {}
    for round_index in range(MAX_ROUND_COUNT):
        missing = run_outage(group)
        print(f"outage {round_index + 1}: missing replies: {missing}")
        if missing:
            break
    time.sleep(3)
    for name in missing:
        bundle = group.run_ctl(f"show bundle {name}")
        print(
            name,
            "epoch",
            bundle["epoch"],
            {
                direction: {
                    key: bundle[direction][key]
                    for key in ("delivered_packets", "lost_packets", "queue_dropped_packets")
                }
                for direction in ("up", "down")
            },
        )
    replaced_count = sum(row["counters"]["sessions_replaced"] for row in group.run_ctl("show servers")["servers"])
    return not missing and replaced_count == 0, (
        f"expected no replaced session and no missing packet, got sessions_replaced={replaced_count} and "
        f"{sum(missing.values())} missing packets at {len(missing)} of {len(SITE_NAMES)} sites"
    )


run_test(check_promise)
