#!/usr/bin/python3 -B
"""The record of a site's flows must agree with every promise while its settings change and its owner crashes.

The site has a rate plan, and its flows use a routed prefix. Its key and the group key change, its rate plan changes,
and then its owner crashes. The recorder shares no code with the lab's checker. --control applies none of these.
"""

import os
import signal
import subprocess
import time

from fixture.lab_key import change_group_key
from fixture.recorded_group import Lab, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test
from fixture.system import wait_until

ROUTED_ADDRESS = "203.0.113.9"
PACKET_RATE = 100
MAX_STALL_S = 3


def rotate_site_key(lab):
    path = lab.directory / "new-site.key"
    public_key = subprocess.check_output([PROGRAM_DIRECTORY / "stackbondctl", "key", "generate", path], text=True)
    lab.run_ctl("subscriber", "rotate-key", "site-0", "--public-key", public_key.strip())
    path.rename(lab.directory / "site-0.key")
    os.kill(lab.agent_process_ids[0], signal.SIGHUP)


def list_violations(direction, stream, counters, crash_time):
    missing_numbers = stream.list_missing_numbers()
    # Downstream, a crashed owner may lose what it had queued or in flight.
    earliest_loss_time = crash_time - 1 if direction == "down" else float("inf")
    counts = {
        "duplicate": stream.count_duplicates(),
        "reordered": stream.count_reordered(),
        "corrupt": stream.corrupt_count,
        "lost without a fault": sum(stream.send_times[number] < earliest_loss_time for number in missing_numbers),
        "not counted once": len(stream.send_times) - sum_packet_counters(counters),
        "wrongly counted as delivered": counters.get("delivered", 0) - len(stream.arrival_numbers),
        "stalled": stream.find_longest_gap()[0] > MAX_STALL_S,
    }
    print(f"{direction}: sent={len(stream.send_times)} missing={len(missing_numbers)} counters={counters}")
    return [f"{direction} {name}: {count}" for name, count in counts.items() if count]


def check_promise():
    lab = Lab([["dsl", "cellular"]])
    site = lab.sites[0]
    lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", 4, "--up-mbps", 4, "--routed-prefixes", "203.0.113.0/28")
    lab.run_in_namespace(site["namespace"], f"ip address add {ROUTED_ADDRESS}/32 dev lo")
    ping = ["ip", "netns", "exec", lab.core["namespace"], "ping", "-c1", "-W1", ROUTED_ADDRESS]
    wait_until("the routed prefix is reachable", lambda: subprocess.run(ping, capture_output=True).returncode == 0, 20)
    # The counters must include the pings before they are read.
    time.sleep(2)
    site["address"] = ROUTED_ADDRESS
    flows = [lab.create_flow(0, direction, PACKET_RATE, (1500, 200)) for direction in ("down", "up")]
    crash_times = [float("inf")]

    def apply_trigger():
        if IS_CONTROL:
            return
        rotate_site_key(lab)
        lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", 2, "--up-mbps", 2)
        change_group_key(lab, lab.directory / "new-group.key")
        owner_index = lab.get_owner_index(0)
        crash_times.append(time.time())
        lab.apply_faults({"kind": "server_crash", "servers": [owner_index], "duration_s": 2})

    streams, _, counters = record_trigger(lab, flows, apply_trigger, lead_s=0.5, tail_s=2)
    violations = [
        violation
        for flow, stream, flow_counters in zip(flows, streams, counters)
        for violation in list_violations(flow.direction, stream, flow_counters, min(crash_times))
    ]
    return not violations, f"expected no violation; got {violations}"


run_test(check_promise)
