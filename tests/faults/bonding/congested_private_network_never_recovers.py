#!/usr/bin/python3 -B
"""A group recovers from a traffic burst that has filled the link between its hosts.

The hosts are in three groups without a declared zone. One link of 120 Mbit/s joins them. The sites are offered about
45 Mbit/s, and 400 for 6 s. The rate limit ends 10 s before the traffic does, so that the checker reads settled
counters. It needs five CPUs.
"""

import argparse
import json
import subprocess
import tomllib
from pathlib import Path

from fixture.lab_run import LabRun, compute_series_mean, format_scenario, remove_zeros
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError

HOST_COUNTS = {"server": 12, "gateway": 6}
RELAY_MAC_ADDRESS = "02:fe:00:00:00:01"
LINK_MBPS, PEAK_MBPS, BASE_PERCENT = 120, 400, 10
BURST_START_S, BURST_END_S, CHECK_START_S, CHECK_END_S, DURATION_S = 12, 18, 43, 48, 58
MIN_DELIVERY_PERCENT, MAX_STALLED_SITE_COUNT = 95, 6


def start_relay(lab, round_trip_ms):
    program, source_path = WORK_DIRECTORY / "zone_link", Path(__file__).parent / "fixture/zone_link.c"
    subprocess.run(["cc", "-O2", "-o", program, source_path], check=True)
    namespace = tomllib.loads((lab.state_directory / "ctl.toml").read_text())["network_namespace"]
    enter = ["nsenter", f"--net={namespace}"]
    subprocess.run([*enter, "sh", "-ec", f"ip link add link fabric name relay address {RELAY_MAC_ADDRESS} up "
                    "type macvlan mode bridge; sysctl -q net.ipv4.conf.relay.forwarding=0"], check=True)
    relay = subprocess.Popen([*enter, "nice", "-n", "-15", program, "relay"], stdin=subprocess.PIPE,
                             stdout=subprocess.PIPE, text=True, bufsize=1)
    hosts = {f"{role}-{index}": (role_number, index, index * 3 // count)
             for role_number, (role, count) in enumerate(HOST_COUNTS.items()) for index in range(count)}
    for role_number, index, group_index in hosts.values():
        relay.stdin.write(f"zone {role_number} {index} {group_index}\n")
    relay.stdin.write(f"delay {round_trip_ms * 500}\n")
    read_link_mbps(relay, 1)
    daemons = lab.list_daemons()
    for name, (_, _, group_index) in hosts.items():
        commands = "".join(f"neigh replace 10.0.{role_number}.{index + 1} lladdr {RELAY_MAC_ADDRESS} dev eth0 "
                           "nud permanent\n"
                           for role_number, index, other_index in hosts.values() if other_index != group_index)
        subprocess.run(["nsenter", "-n", "-t", str(daemons[name]), "ip", "-batch", "-"], input=commands, text=True,
                       check=True)
    return relay


def read_link_mbps(relay, interval_s):
    """Returns what the hosts have offered to the link since the previous call."""
    relay.stdin.write("report\n")
    counts = json.loads(relay.stdout.readline())
    return {kind: round(counts[f"{kind}_bytes"] * 8e-6 / interval_s) for kind in ("trunk", "tunnel", "other")}


def check_promise():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=int, default=30)
    parser.add_argument("--queue-ms", type=int, default=220)
    options = parser.parse_known_args()[0]
    loads = [(0, BASE_PERCENT)] + ([] if IS_CONTROL else [(BURST_START_S, 100), (BURST_END_S, BASE_PERCENT)])
    traffic = dict(down_mbps=PEAK_MBPS, up_mbps=PEAK_MBPS // 10, interactive_sites_percent=10,
                   steps=[dict(at_s=at_s, down_percent=percent, up_percent=percent) for at_s, percent in loads])
    servers = dict(count=HOST_COUNTS["server"], gateways=HOST_COUNTS["gateway"], shards=32, fabric_mtu=1600)
    scenario = format_scenario(DURATION_S, servers, 600, traffic, warmup_s=8, dial_window_s=5,
                               channels=("dsl", "dsl", "cellular", "satellite"))
    intervals = (8, BURST_START_S), (CHECK_START_S, CHECK_END_S)
    with LabRun(scenario) as lab:
        relay = start_relay(lab, options.round_trip_ms)
        relay.stdin.write(f"rate {LINK_MBPS} {options.queue_ms * 1000}\n")
        for start_s, end_s in intervals:
            lab.sleep_until(start_s)
            read_link_mbps(relay, 1)
            lab.sleep_until(end_s)
            print(f"offered to the link from {start_s} to {end_s} s, Mbit/s: {read_link_mbps(relay, end_s - start_s)}")
        relay.stdin.write("rate 0 1\n")
        report = lab.wait_for_report()
    before_percent, after_percent = (
        round(100 * compute_series_mean(report, "delivered_down_mbps", *interval) /
              compute_series_mean(report, "offered_down_mbps", *interval)) for interval in intervals)
    if before_percent < MIN_DELIVERY_PERCENT:
        raise SetupError(f"only {before_percent}% arrived before the burst")
    print(f"longest stall: {report['longest_stall_ms']:.0f} ms; violations: {remove_zeros(report['violations'])}")
    stalled_count = round(compute_series_mean(report, "stalled_sites_down", *intervals[1]))
    return after_percent >= MIN_DELIVERY_PERCENT and stalled_count <= MAX_STALLED_SITE_COUNT, (
        f"expected at least {MIN_DELIVERY_PERCENT}% delivered downstream and at most {MAX_STALLED_SITE_COUNT} stalled "
        f"sites {CHECK_START_S - BURST_END_S} s after the burst; got {after_percent}% and {stalled_count}")


run_test(check_promise)
