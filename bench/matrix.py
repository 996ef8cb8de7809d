#!/usr/bin/env python3
"""Compares a bundle with its widest channel alone and with kernel MPTCP, using third-party programs. Needs root.

Each channel set, direction and sender is one experiment. It has a lab for each path. These labs have the same seed
and start each transfer together, so their channels vary alike. Exits with 1 if a target of docs/bonding.md is missed.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import sys
import tempfile
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from applications import SENDERS, CallPacket, Endpoints, start_endpoints
from live_lab import DEFAULT_LAB_PROGRAM, DIRECTIONS, Transfer, measure_goodput, run_command

# The outer headers, the channel header, the authentication tag, the flags and two fragment headers.
DATAGRAM_OVERHEAD_BYTES = 75
TCP_PAYLOAD_SHARE = 1448 / 1500
MIN_GEOSTATIONARY_DELAY_MS = 200
# The size of each object, and how often it is transferred at most. The median counts.
OBJECTS = {"100KB": (100_000, 7), "1MB": (1_000_000, 5), "10MB": (10_000_000, 3), "100MB": (100_000_000, 1)}
# A video chunk fills the widest channel for half of its interval.
CHUNK_COUNT = 4
CHUNK_INTERVAL_S = 3
MAX_CHUNK_SIZE = 10_000_000


@dataclass
class PathResult:
    # By workload. That of the long transfer is the time for 100 MB at its steady goodput.
    seconds: dict[str, float] = field(default_factory=dict)
    long_mbps: float = 0
    # Beside the "short" transfers and beside the "long" one. The delay is one-way, in the worse direction.
    call_p99_ms: dict[str, float] = field(default_factory=dict)
    call_loss_percent: dict[str, float] = field(default_factory=dict)


@dataclass
class Experiment:
    scenario: Path
    direction: str
    sender: str
    # The goodput that fills each channel, in Mbit/s.
    ceilings: list[float]
    mtus: list[int]
    is_mostly_geostationary: bool
    # By "bundle", "alone" and "mptcp".
    results: dict[str, PathResult] = field(default_factory=dict)
    error: str = ""

    def __str__(self) -> str:
        return f"{self.scenario.stem} {self.direction} {self.sender}"


def get_ceiling(profile: dict[str, Any], direction: str) -> float:
    payload_share = (1 - DATAGRAM_OVERHEAD_BYTES / profile["mtu_bytes"]) * TCP_PAYLOAD_SHARE
    return float(profile[f"{direction}_mbps"] * payload_share * (1 - profile.get("loss_percent", 0) / 100))


def make_experiment(path: Path, direction: str, sender: str) -> Experiment:
    scenario = tomllib.loads(path.read_text())
    (site,) = scenario["groups"].values()
    profiles = [scenario["profiles"][name] for name in site["channels"]]
    ceilings = [get_ceiling(profile, direction) for profile in profiles]
    geostationary_mbps = sum(ceiling for ceiling, profile in zip(ceilings, profiles)
                             if profile["delay_ms"] > MIN_GEOSTATIONARY_DELAY_MS)
    return Experiment(path, direction, sender, ceilings, [profile["mtu_bytes"] for profile in profiles],
                      geostationary_mbps > sum(ceilings) / 2)


def run_workloads(endpoints: Endpoints, widest_mbps: float, duration_s: int, barrier: threading.Barrier,
                  result: PathResult) -> dict[str, tuple[float, float]]:
    """Returns when the short transfers and the long one started and ended."""
    def wait_for_other_paths() -> None:
        barrier.wait()
        time.sleep(0.2)

    bytes_per_second = widest_mbps * 125_000
    start_time = time.time()
    for name, (size, max_count) in OBJECTS.items():
        times = []
        # A size takes about a third of `duration_s` on the widest channel, or is left out.
        for _ in range(min(max_count, round(duration_s / 3 * bytes_per_second / size))):
            wait_for_other_paths()
            times.append(endpoints.transfer_objects(size, timeout_s=duration_s))
        if times:
            result.seconds[name] = statistics.median(times)
    wait_for_other_paths()
    chunk_size = min(round(bytes_per_second * CHUNK_INTERVAL_S / 2), MAX_CHUNK_SIZE)
    result.seconds["video"] = endpoints.transfer_objects(chunk_size, duration_s / 3, CHUNK_COUNT, CHUNK_INTERVAL_S)
    wait_for_other_paths()
    long_start_time = time.time()
    result.long_mbps = endpoints.measure_long_transfer(duration_s)
    result.seconds["long"] = 800 / max(result.long_mbps, 0.001)
    return {"short": (start_time, long_start_time), "long": (long_start_time, long_start_time + duration_s)}


def add_call_result(result: PathResult, name: str, packets: list[CallPacket]) -> None:
    delays_ms = [packet.delays_ms for packet in packets if packet.delays_ms]
    result.call_p99_ms[name] = max(sorted(series)[len(series) * 99 // 100] for series in zip(*delays_ms))
    result.call_loss_percent[name] = 100 * (1 - len(delays_ms) / len(packets))


def measure_path(options: argparse.Namespace, experiment: Experiment, name: str, barrier: threading.Barrier) -> None:
    widest_mbps = max(experiment.ceilings)
    widest_index = experiment.ceilings.index(widest_mbps)
    result = PathResult()
    try:
        with start_endpoints(options.lab_program, experiment.scenario, options.seed,
                             f"wan{widest_index}" if name == "alone" else name, experiment.direction,
                             experiment.sender, experiment.mtus, widest_index) as endpoints:
            if name == "bundle" and options.warm_up_s > 0:
                for direction in DIRECTIONS:
                    measure_goodput(endpoints.lab, Transfer(direction, options.warm_up_s, flow_count=8))
            packets: list[CallPacket] = []
            with contextlib.nullcontext(packets) if options.without_call else endpoints.run_call() as packets:
                # The slowest channel joins, or the queues drain.
                time.sleep(2)
                periods = run_workloads(endpoints, widest_mbps, options.duration_s, barrier, result)
        for period, (start_time, end_time) in periods.items() if packets else ():
            add_call_result(result, period, [packet for packet in packets if start_time <= packet.send_time < end_time])
        experiment.results[name] = result
    except Exception as error:
        experiment.error = experiment.error or f"{name}: {error!r}"
        barrier.abort()


def run_experiment(options: argparse.Namespace, experiment: Experiment) -> None:
    names = ["bundle", "alone"] + ([] if experiment.sender == "quic" or options.without_mptcp else ["mptcp"])
    barrier = threading.Barrier(len(names))
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: measure_path(options, experiment, name, barrier), names))
    if experiment.error:
        print(f"{experiment}: {experiment.error}", flush=True)
        return
    results = [experiment.results[name] for name in names]
    columns = [f"{workload} " + "/".join(f"{result.seconds[workload]:.2f}" for result in results) + " s"
               for workload in results[0].seconds if workload != "long"]
    columns.append("long " + "/".join(f"{result.long_mbps:.1f}" for result in results)
                   + f" of {sum(experiment.ceilings):.1f} Mbit/s")
    columns += [f"call beside {period} " + "/".join(f"{result.call_p99_ms[period]:.0f}" for result in results) + " ms"
                for period in results[0].call_p99_ms]
    print(f"{experiment}: {', '.join(columns)}", flush=True)


def list_slow_transfers(experiment: Experiment) -> list[str]:
    alone = experiment.results["alone"].seconds
    return [f"{experiment} {workload}: {seconds / alone[workload]:.2f} times {alone[workload]:.2f} s"
            for workload, seconds in experiment.results["bundle"].seconds.items()
            if seconds > 1.1 * alone[workload] + 0.015]


def list_impaired_calls(experiment: Experiment) -> list[str]:
    bundle, alone = experiment.results["bundle"], experiment.results["alone"]
    return [f"{experiment} {period}: p99 {p99_ms:.0f} ms against {alone.call_p99_ms[period]:.0f}, "
            f"{bundle.call_loss_percent[period]:.1f}% lost" for period, p99_ms in bundle.call_p99_ms.items()
            if p99_ms > max(60, 1.5 * alone.call_p99_ms[period]) or bundle.call_loss_percent[period] >= 1]


def check_targets(experiments: list[Experiment]) -> bool:
    """Prints each target with its figure and its violations. Returns whether all are met."""
    verdicts = []

    def print_target(is_met: bool, text: str, violations: list[str] | None = None) -> None:
        verdicts.append(is_met)
        print("\n    ".join([f"{'met' if is_met else 'MISSED'}: {text}", *(violations or [])]))

    errors = [f"{experiment}: {experiment.error}" for experiment in experiments if experiment.error]
    print_target(not errors, f"{len(errors)} of {len(experiments)} experiments failed", errors)
    experiments = [experiment for experiment in experiments if not experiment.error]
    for is_geostationary, kind in ((True, "mostly geostationary"), (False, "other")):
        selected = [experiment for experiment in experiments if experiment.is_mostly_geostationary == is_geostationary]
        slow = [line for experiment in selected for line in list_slow_transfers(experiment)]
        count = sum(len(experiment.results["bundle"].seconds) for experiment in selected)
        print_target(not slow, f"{len(slow)} of {count} transfers on {kind} sets are slower than alone", slow)
    calls = [line for experiment in experiments for line in list_impaired_calls(experiment)]
    count = sum(len(experiment.results["bundle"].call_p99_ms) for experiment in experiments)
    print_target(not calls, f"{len(calls)} of {count} calls are worse than alone", calls)
    for sender in sorted({experiment.sender for experiment in experiments}):
        selected = [experiment for experiment in experiments if experiment.sender == sender]
        share = statistics.median(entry.results["bundle"].long_mbps / sum(entry.ceilings) for entry in selected)
        print_target(share >= 0.85, f"long {sender} transfers reach a median of {share:.1%} of the ceiling")
        if "mptcp" in selected[0].results:
            count = sum(entry.results["bundle"].long_mbps > entry.results["mptcp"].long_mbps for entry in selected)
            print_target(count >= 0.9 * len(selected), f"{count} of {len(selected)} are ahead of MPTCP")
    return all(verdicts)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, help="scenarios with one site, instead of random sets")
    parser.add_argument("--lab-program", type=Path, default=DEFAULT_LAB_PROGRAM,
                        help="the random sets are drawn by ../bench/link_bench, relative to its directory")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000), help="by default a new one")
    parser.add_argument("--set-count", type=int, default=30, help="4 take about 3 minutes on 32 cores")
    parser.add_argument("--directions", nargs="+", choices=DIRECTIONS, default=DIRECTIONS)
    parser.add_argument("--senders", nargs="+", choices=SENDERS, default=SENDERS)
    parser.add_argument("--duration-s", type=int, default=30, help="of a long transfer; it also limits the objects")
    parser.add_argument("--warm-up-s", type=int, default=3,
                        help="of earlier transfers in each direction; with 0 the bundle has never seen a channel full")
    parser.add_argument("--without-call", action="store_true")
    parser.add_argument("--without-mptcp", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) * 9 // 16, 1),
                        help="simultaneous experiments; each needs almost two cores and 2.5 GiB")
    parser.add_argument("--output", type=Path, help="a JSON file for all results")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    print(f"Seed {options.seed}. Figures are bundle/widest channel alone/MPTCP.", flush=True)
    with tempfile.TemporaryDirectory(prefix="stackbond-sets-") as directory:
        if not options.scenarios:
            print(run_command(options.lab_program.parent / "../bench/link_bench", "export", "--seed", str(options.seed),
                              "--set-count", str(options.set_count), "--output-directory", directory), flush=True)
        experiments = [make_experiment(path, direction, sender)
                       for path in options.scenarios or sorted(Path(directory).glob("*.toml"))
                       for direction in options.directions for sender in options.senders]
        with ThreadPoolExecutor(options.jobs) as executor:
            futures = []
            for experiment in experiments:
                futures.append(executor.submit(run_experiment, options, experiment))
                # Starting a lab takes far more CPU than running it.
                time.sleep(1)
            for future in futures:
                future.result()
    if options.output:
        options.output.write_text(json.dumps([asdict(experiment) for experiment in experiments], default=str))
    sys.exit(0 if check_targets(experiments) else 1)


if __name__ == "__main__":
    main()
