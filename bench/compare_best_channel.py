#!/usr/bin/env python3
"""Compares one TCP flow through a whole bundle with the same flow through its best channel alone.

Each scenario has one site, whose `bulk_tcp` names the directions. `link_bench export` writes random ones.
"""

import argparse
import statistics
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from live_lab import (DEFAULT_LAB_PROGRAM, DIRECTIONS, Transfer, get_steady_goodput, measure_goodput, run_command,
                      start_lab)

# The outer headers, the channel header, the authentication tag, the flags and two fragment headers.
DATAGRAM_OVERHEAD_BYTES = 75
TCP_PAYLOAD_SHARE = 1448 / 1500


@dataclass(frozen=True)
class Experiment:
    scenario: Path
    direction: str
    seed: int
    # The goodput that fills each channel, in Mbit/s.
    ceilings: list[float]


def get_ceiling(profile: dict[str, Any], direction: str) -> float:
    payload_share = (1 - DATAGRAM_OVERHEAD_BYTES / profile["mtu_bytes"]) * TCP_PAYLOAD_SHARE
    return float(profile[f"{direction}_mbps"] * payload_share * (1 - profile.get("loss_percent", 0) / 100))


def list_experiments(path: Path, seeds: list[int]) -> list[Experiment]:
    scenario = tomllib.loads(path.read_text())
    (site,) = scenario["groups"].values()
    profiles = [scenario["profiles"][name] for name in site["channels"]]
    return [Experiment(path, direction, seed, [get_ceiling(profile, direction) for profile in profiles])
            for direction in DIRECTIONS if site["bulk_tcp"] in (direction, "both") for seed in seeds]


def measure_channels(options: argparse.Namespace, experiment: Experiment, only_channel: int | None = None) -> float:
    with start_lab(options.lab_program, experiment.scenario, experiment.seed) as lab:
        for channel in range(len(experiment.ceilings)):
            if only_channel not in (None, channel):
                run_command(*lab.make_site_command("ip", "link", "set", f"wan{channel}", "down"))
        transfer = Transfer(experiment.direction, options.duration_s, options.congestion_control)
        return get_steady_goodput(measure_goodput(lab, transfer))


def compare_with_best_channel(options: argparse.Namespace, experiment: Experiment) -> tuple[float, float]:
    """Prints one row and returns the goodput as a share of the ceiling and of the best single channel's goodput."""
    goodput = measure_channels(options, experiment)
    best_goodput = 0.0
    for channel, ceiling in sorted(enumerate(experiment.ceilings), key=lambda entry: -entry[1]):
        if ceiling > best_goodput:
            best_goodput = max(best_goodput, measure_channels(options, experiment, channel))
    shares = goodput / sum(experiment.ceilings), goodput / best_goodput
    print(f"{experiment.scenario.stem:16} {experiment.direction:4} seed {experiment.seed}: {goodput:6.1f} Mbit/s "
          f"{shares[0]:4.0%} of ceiling {shares[1]:5.0%} of best channel", flush=True)
    return shares


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--lab-program", type=Path, default=DEFAULT_LAB_PROGRAM)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--jobs", type=int, default=1, help="labs that run at once; each needs one or two cores")
    options = parser.parse_args()
    experiments = [experiment for path in options.scenarios for experiment in list_experiments(path, options.seeds)]
    with ThreadPoolExecutor(options.jobs) as executor:
        shares = list(executor.map(lambda experiment: compare_with_best_channel(options, experiment), experiments))
    of_ceiling, of_best = zip(*shares)
    print(f"median {statistics.median(of_ceiling):.0%} of ceiling, worst {min(of_best):.0%} of best channel")


if __name__ == "__main__":
    main()
