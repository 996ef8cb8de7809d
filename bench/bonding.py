#!/usr/bin/env python3
"""Measures one site with real processes, TUN devices and kernel TCP. docs/bonding.md explains the cases."""

import argparse
import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from applications import Endpoints
from live_lab import (DEFAULT_LAB_PROGRAM, DIRECTIONS, Channel, Lab, Transfer, get_steady_goodput, measure_goodput,
                      run_command, run_in_background, start_site)

DELAYS_MS = (10, 25, 40, 310)
LOSS_PERCENTS = (0.1, 0.5, 0.5, 1.0)
PING_INTERVAL_S = 0.02
SECONDS_PER_MONTH = 31 * 86400
# How much longer the header of IPv6 is than that of IPv4.
IPV6_EXTRA_BYTES = 20


@dataclass(frozen=True)
class Case:
    name: str
    congestion_control: str = "cubic"
    flow_count: int = 1
    is_lossy: bool = False
    # "bulk", "download", "black-hole", "idle", "call", "call-and-plan" or "call-and-bypass"
    kind: str = "bulk"
    # By default, four of 25 Mbit/s with DELAYS_MS.
    channels: tuple[Channel, ...] = ()


CASES = (
    Case("cubic"),
    Case("cubic-lossy", is_lossy=True),
    Case("bbr", "bbr"),
    Case("bbr-4", "bbr", flow_count=4),
    Case("download-cubic", kind="download"),
    Case("download-bbr", "bbr", kind="download"),
    Case("black-hole", kind="black-hole"),
    Case("idle", kind="idle"),
    Case("thin-lines", flow_count=20, kind="call", channels=(Channel(0.8, 12), Channel(0.6, 16))),
    Case("outside-traffic", kind="call-and-bypass", channels=(Channel(10, 10, queue_ms=300), Channel(10, 20))),
    Case("plan", kind="call-and-plan"),
    Case("plan-4", flow_count=4, kind="call-and-plan"),
)


def ping_core(lab: Lab, duration_s: float, interval_s: float) -> list[tuple[float, float]]:
    """Returns the arrival time in seconds and the round-trip time in milliseconds of each reply."""
    command = lab.make_site_command("ping", "-D", "-i", str(interval_s), "-w", str(round(duration_s)), lab.core_address)
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return [(float(arrival), float(rtt)) for arrival, rtt in re.findall(r"\[([\d.]+)\].* time=([\d.]+) ms", output)]


def make_fault_command(lab: Lab, fault: str) -> list[str]:
    path = lab.state_directory / "fault.toml"
    path.write_text(f"[[faults]]\nsites_percent = 100\n{fault}")
    return [str(lab.program), "fault", "--state-directory", str(lab.state_directory), str(path)]


def measure_bulk(lab: Lab, case: Case, direction: str, duration_s: int) -> str:
    """Measures goodput and ping in the second half of the transfer."""
    half_s = duration_s // 2
    with ThreadPoolExecutor(1) as executor:
        series = executor.submit(measure_goodput, lab,
                                 Transfer(direction, duration_s, case.congestion_control, case.flow_count))
        time.sleep(half_s)
        rtts = sorted(rtt for _, rtt in ping_core(lab, half_s, PING_INTERVAL_S))
    goodput_mbps = get_steady_goodput(series.result())
    return f"{goodput_mbps:5.1f} Mbit/s, ping p50 {rtts[len(rtts) // 2]:.0f} p99 {rtts[len(rtts) * 99 // 100]:.0f} ms"


def measure_download(lab: Lab, case: Case, direction: str) -> str:
    """Times three 1 MB transfers on an idle bundle, each with its handshake. The first meets unmeasured channels."""
    script = str(Path(__file__).with_name("transfer.py"))
    options = [lab.core_address, case.congestion_control, direction]
    times = []
    with run_in_background(lab.make_core_command(sys.executable, script, "serve", *options)):
        for _ in range(3):
            time.sleep(2)
            times.append(float(run_command(*lab.make_site_command(sys.executable, script, "run", *options))))
    return ", ".join(f"{seconds:.2f} s" for seconds in times)


def measure_black_holes(lab: Lab, case: Case, direction: str) -> str:
    """Black-holes each channel in turn under load. Reports the longest gap between ping replies."""
    results = []
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(measure_goodput, lab, Transfer(direction, 55, case.congestion_control))
        time.sleep(20)
        for delay_ms in DELAYS_MS:
            fault = f'kind = "channel_blackhole"\nat_s = 1\nduration_s = 2\nprofile = "delay_{delay_ms}"\n'
            with run_in_background(make_fault_command(lab, fault)):
                arrivals = [arrival for arrival, _ in ping_core(lab, 8, 0.005)]
            gap_ms = 1000 * max(later - earlier for earlier, later in zip(arrivals, arrivals[1:]))
            results.append(f"{delay_ms} ms channel: {gap_ms:.0f} ms")
    load.result()
    return "longest gap " + ", ".join(results)


def measure_call(lab: Lab, case: Case, direction: str) -> str:
    """Measures a call from before the start of 20 s of transfers, which may bypass the bundle on its first channel."""
    if case.kind == "call-and-plan":
        run_command(lab.program.with_name("stackbondctl"), "--config", lab.state_directory / "ctl.toml", "subscriber",
                    "set", "site-0", "--down-mbps", "5", "--up-mbps", "5")
    with Endpoints(lab, "bundle", direction, case.congestion_control).run_call() as packets:
        time.sleep(2)
        series = measure_goodput(lab, Transfer(direction, 20, case.congestion_control, case.flow_count,
                                               uses_bundle=case.kind != "call-and-bypass"))
    delays_ms = sorted(max(packet.delays_ms) for packet in packets if packet.delays_ms)
    return (f"{get_steady_goodput(series):5.1f} Mbit/s, call p99 {delays_ms[len(delays_ms) * 99 // 100]:.0f} "
            f"max {delays_ms[-1]:.0f} ms, {len(packets) - len(delays_ms)} of {len(packets)} lost")


def read_uplink_counters(lab: Lab) -> list[dict[str, dict[str, int]]]:
    interfaces = json.loads(run_command(*lab.make_site_command("ip", "-json", "-stats", "link")))
    return [interface["stats64"] for interface in interfaces if interface["ifname"].startswith("wan")]


def measure_idle_cost(lab: Lab, direction: str) -> str:
    """Counts both directions of eight uplinks, the last a backup, for 100 s. The silence is that of `direction`."""
    with (lab.state_directory / "site-0.toml").open("a") as config:
        config.write('policy = "backup"\n')
    run_command(*make_fault_command(lab, 'kind = "site_power_loss"\nat_s = 0\nduration_s = 1\nredial_window_s = 0\n'))
    time.sleep(15)
    start_time = time.monotonic()
    first = last = read_uplink_counters(lab)
    activity_times = [start_time] * len(first)
    max_silence_s = 0.0
    side = "rx" if direction == "down" else "tx"
    while (now := time.monotonic()) < start_time + 100:
        previous, last = last, read_uplink_counters(lab)
        max_silence_s = max(max_silence_s, now - min(activity_times))
        activity_times = [activity_time if old[side] == new[side] else now
                          for activity_time, old, new in zip(activity_times, previous, last)]
        time.sleep(0.2)

    def get_monthly_mb(channels: slice, extra_bytes: int) -> float:
        byte_count = sum(new[key]["bytes"] - old[key]["bytes"]
                         + extra_bytes * (new[key]["packets"] - old[key]["packets"])
                         for old, new in zip(first[channels], last[channels]) for key in ("rx", "tx"))
        return byte_count / (now - start_time) * SECONDS_PER_MONTH / 1e6

    return ", ".join(f"{family} {get_monthly_mb(slice(None), extra_bytes):.0f} MB per month (backup "
                     f"{get_monthly_mb(slice(-1, None), extra_bytes):.0f})"
                     for family, extra_bytes in (("IPv4", 0), ("as IPv6", IPV6_EXTRA_BYTES))
                     ) + f", longest silence {max_silence_s:.1f} s"


def run_case(arguments: argparse.Namespace, case: Case, direction: str, seed: int) -> str:
    channels = list(case.channels) or [Channel(25, delay_ms, loss_percent if case.is_lossy else 0)
                                       for delay_ms, loss_percent in zip(DELAYS_MS, LOSS_PERCENTS)]
    with start_site(arguments.lab_program, channels * (2 if case.kind == "idle" else 1), seed) as lab:
        if case.kind == "download":
            result = measure_download(lab, case, direction)
        elif case.kind.startswith("call"):
            result = measure_call(lab, case, direction)
        elif case.kind == "idle":
            result = measure_idle_cost(lab, direction)
        elif case.kind == "black-hole":
            result = measure_black_holes(lab, case, direction)
        else:
            result = measure_bulk(lab, case, direction, arguments.duration_s)
    return f"{case.name:15} {direction:4} seed {seed}: {result}"


def main() -> None:
    names = [case.name for case in CASES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab-program", type=Path, default=DEFAULT_LAB_PROGRAM)
    parser.add_argument("--cases", nargs="+", choices=names, default=names)
    parser.add_argument("--directions", nargs="+", choices=DIRECTIONS, default=DIRECTIONS)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--jobs", type=int, default=1, help="labs that run at once; each needs about one core")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(run_case, arguments, case, direction, seed)
                   for case in CASES if case.name in arguments.cases
                   for direction in arguments.directions for seed in arguments.seeds]
        for future in futures:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
