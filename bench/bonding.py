#!/usr/bin/env python3
"""Measures one site with real processes, TUN devices and kernel TCP. docs/bonding.md explains the cases."""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from live_lab import (DEFAULT_LAB_PROGRAM, DIRECTIONS, Lab, Transfer, get_steady_goodput, measure_goodput,
                      run_command, run_in_background, start_lab)

DELAYS_MS = (10, 25, 40, 310)
LOSS_PERCENTS = (0.1, 0.5, 0.5, 1.0)
PING_INTERVAL_S = 0.02


@dataclass(frozen=True)
class Case:
    name: str
    congestion_control: str = "cubic"
    flow_count: int = 1
    is_lossy: bool = False
    # "bulk", "download" or "black-hole"
    kind: str = "bulk"


CASES = (
    Case("cubic"),
    Case("cubic-lossy", is_lossy=True),
    Case("bbr", "bbr"),
    Case("bbr-4", "bbr", flow_count=4),
    Case("download-cubic", kind="download"),
    Case("download-bbr", "bbr", kind="download"),
    Case("black-hole", kind="black-hole"),
)


def make_scenario(is_lossy: bool) -> str:
    """Returns a site with four 25 Mbit/s channels and 300 ms of skew."""
    text = "seed = 1\nduration_s = 60\nwarmup_s = 30\n[servers]\ncount = 3\nmax_bundles = 20\n"
    for delay_ms, loss_percent in zip(DELAYS_MS, LOSS_PERCENTS):
        text += (f"[profiles.delay_{delay_ms}]\nqueue_ms = 100\nmtu_bytes = 1500\ndown_mbps = 25\nup_mbps = 25\n"
                 f"delay_ms = {delay_ms}\nloss_percent = {loss_percent if is_lossy else 0}\n")
    channels = json.dumps([f"delay_{delay_ms}" for delay_ms in DELAYS_MS])
    return text + (f"[groups.site]\ncount = 1\nchannels = {channels}\ndial_window_s = 1\n"
                   "[traffic]\ndown_mbps = 0\nup_mbps = 0\nzipf_exponent = 0\nsite_cap_percent = 80\n"
                   "burst_on_ms = 1000\nburst_off_ms = 0\ndown_packet_mix = [[1400, 100]]\n"
                   "up_packet_mix = [[1400, 100]]\ninteractive_sites_percent = 0\n"
                   "interactive_packet_bytes = 200\ninteractive_interval_ms = 20\n")


def ping_core(lab: Lab, duration_s: float, interval_s: float) -> list[tuple[float, float]]:
    """Returns the arrival time in seconds and the round-trip time in milliseconds of each reply."""
    command = lab.make_site_command("ping", "-D", "-i", str(interval_s), "-w", str(round(duration_s)), lab.core_address)
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return [(float(arrival), float(rtt)) for arrival, rtt in re.findall(r"\[([\d.]+)\].* time=([\d.]+) ms", output)]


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


def measure_black_holes(lab: Lab, case: Case, direction: str, scenario: str) -> str:
    """Black-holes each channel in turn under load. Reports the longest gap between ping replies."""
    results = []
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(measure_goodput, lab, Transfer(direction, 55, case.congestion_control))
        time.sleep(20)
        for delay_ms in DELAYS_MS:
            fault_file = lab.state_directory / "fault.toml"
            fault_file.write_text(scenario + '[[faults]]\nkind = "channel_blackhole"\nat_s = 1\nduration_s = 2\n'
                                  f'sites_percent = 100\nprofile = "delay_{delay_ms}"\n')
            with run_in_background([str(lab.program), "fault", "--state-directory", str(lab.state_directory),
                                    str(fault_file)]):
                arrivals = [arrival for arrival, _ in ping_core(lab, 8, 0.005)]
            gap_ms = 1000 * max(later - earlier for earlier, later in zip(arrivals, arrivals[1:]))
            results.append(f"{delay_ms} ms channel: {gap_ms:.0f} ms")
    load.result()
    return "longest gap " + ", ".join(results)


def run_case(arguments: argparse.Namespace, case: Case, direction: str, seed: int) -> str:
    scenario = make_scenario(case.is_lossy)
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        Path(file.name).write_text(scenario)
        with start_lab(arguments.lab_program, Path(file.name), seed) as lab:
            if case.kind == "download":
                result = measure_download(lab, case, direction)
            elif case.kind == "black-hole":
                result = measure_black_holes(lab, case, direction, scenario)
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
