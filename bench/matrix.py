#!/usr/bin/python3
"""Compares a bundle with its widest channel alone and with kernel MPTCP, using third-party programs. Needs root.

Each channel set, direction and sender has a lab for each path. These labs have the same seed and start each transfer
together, so their channels vary alike. site_cases.py adds a video call and a metered channel. Exits with 1 if a target
of docs/bonding.md is missed.
"""

import argparse
import functools
import json
import os
import random
import statistics
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path

import tomli_w

from applications import SENDERS, start_endpoints
from live_lab import DEFAULT_LAB_PROGRAM, DIRECTIONS, get_steady_goodput, run_command
from site_cases import MIN_GEOSTATIONARY_DELAY_MS, SiteDirection, Verdict, judge_call, judge_metered_channel, warm_up

# The size of each object, and how often it is transferred at most. The median counts.
OBJECTS = {"100KB": (100_000, 7), "1MB": (1_000_000, 5)}
MPTCP_TARGET = "a long transfer is ahead of MPTCP"
SITE_CASES = {"call": judge_call, "metered": judge_metered_channel}


@dataclass
class PathResult:
    object_seconds: dict[str, float] = field(default_factory=dict)
    # The Mbit/s in each second of the first long transfer, and of the repeated one.
    first: list[float] = field(default_factory=list)
    repeated: list[float] = field(default_factory=list)


def measure_path(options: argparse.Namespace, site: SiteDirection, sender: str, name: str,
                 barrier: threading.Barrier) -> PathResult:
    def wait_for_other_paths(pause_s: float) -> None:
        barrier.wait()
        time.sleep(pause_s)

    profiles, widest_index, result = site.read_profiles(), site.find_widest_index(), PathResult()
    bytes_per_second = site.get_ceiling(profiles[widest_index]) * 125_000
    try:
        with start_endpoints(options.lab_program, site.scenario, options.seed,
                             f"wan{widest_index}" if name == "alone" else name, site.direction, sender,
                             [profile["mtu_bytes"] for profile in profiles], widest_index) as endpoints:
            warm_up(endpoints.lab, options.warm_up_s if name == "bundle" else 0)
            for object_name, (size, max_count) in OBJECTS.items():
                times = []
                # A size takes about a third of `duration_s` on the widest channel, or is left out.
                for _ in range(min(max_count, round(options.duration_s / 3 * bytes_per_second / size))):
                    wait_for_other_paths(0.2)
                    times.append(endpoints.transfer_objects(size, timeout_s=options.duration_s))
                if times:
                    result.object_seconds[object_name] = statistics.median(times)
            for series in (result.first, result.repeated):
                wait_for_other_paths(3)
                series += endpoints.measure_long_transfer(options.duration_s)
    except BaseException:
        barrier.abort()
        raise
    return result


def judge_transfers(options: argparse.Namespace, site: SiteDirection, sender: str) -> list[Verdict]:
    names = ["bundle", "alone"] + (["mptcp"] if sender in ("cubic", "bbr") and not options.without_mptcp else [])
    barrier = threading.Barrier(len(names))
    with ThreadPoolExecutor(len(names)) as executor:
        futures = [executor.submit(measure_path, options, site, sender, name, barrier) for name in names]
    # The path that has broken the barrier raises its error first.
    for future in sorted(futures, key=lambda future: isinstance(future.exception(), threading.BrokenBarrierError)):
        future.result()
    bundle, alone, *mptcp = (future.result() for future in futures)
    case, profiles = f"{site} {sender}", site.read_profiles()

    def compare_rates(target: str, mbps: float, reference_mbps: float, min_share: float) -> Verdict:
        return Verdict(target, case, f"{mbps:.1f} of {reference_mbps:.1f} Mbit/s", mbps >= min_share * reference_mbps)

    verdicts = [Verdict("an object takes at most 1.1 times as long as alone", f"{case} {name}",
                        f"{seconds:.2f} s against {alone.object_seconds[name]:.2f}",
                        seconds <= 1.1 * alone.object_seconds[name] + 0.015)
                for name, seconds in bundle.object_seconds.items()]
    if sender == "cubic" or profiles[site.find_widest_index()]["delay_ms"] < MIN_GEOSTATIONARY_DELAY_MS:
        verdicts.append(compare_rates("a first transfer gets 90% of the widest channel alone",
                                      statistics.mean(bundle.first), statistics.mean(alone.first), 0.9))
    return verdicts + [
        compare_rates("a repeated transfer gets 90% of the widest channel alone", statistics.mean(bundle.repeated),
                      statistics.mean(alone.repeated), 0.9),
        compare_rates("the first 10 s get 80% of the near channels", statistics.mean(bundle.first[:10]),
                      site.get_near_ceiling(profiles), 0.8),
        compare_rates("a repeated transfer gets 85% of all channels after 5 s", statistics.mean(bundle.repeated[5:]),
                      sum(map(site.get_ceiling, profiles)), 0.85),
        *(compare_rates(MPTCP_TARGET, get_steady_goodput(bundle.repeated), get_steady_goodput(other.repeated), 1)
          for other in mptcp)]


def run_case(name: str, judge: Callable[[], list[Verdict]]) -> list[Verdict]:
    try:
        verdicts = judge()
    except Exception as error:
        verdicts = [Verdict("the case runs", name, repr(error), False)]
    print(f"{name}: {'; '.join(verdict.figure for verdict in verdicts) or 'does not apply'}", flush=True)
    return verdicts


def check_targets(verdicts: list[Verdict]) -> bool:
    """Prints each target with its misses. Returns whether all are met in enough of their cases."""
    is_met = True
    for target in dict.fromkeys(verdict.target for verdict in verdicts):
        selected = [verdict for verdict in verdicts if verdict.target == target]
        misses = [f"{verdict.case}: {verdict.figure}" for verdict in selected if not verdict.is_met]
        is_target_met = len(misses) <= (0.2 if target == MPTCP_TARGET else 0.05) * len(selected)
        met_count = len(selected) - len(misses)
        summary = f"{'met' if is_target_met else 'MISSED'}: {target} in {met_count} of {len(selected)}"
        print("\n    ".join([summary, *misses]))
        is_met = is_met and is_target_met
    return is_met


def draw_scenarios(options: argparse.Namespace, directory: Path) -> list[Path]:
    print(run_command(options.lab_program.parent / "../bench/link_bench", "export", "--seed", str(options.seed),
                      "--set-count", str(options.set_count), "--output-directory", directory), flush=True)
    paths = sorted(directory.glob("*.toml"))
    for path in paths[1::2]:
        scenario = tomllib.loads(path.read_text())
        for profile in scenario["profiles"].values():
            profile["delay_ms"] += options.internet_rtt_ms / 2
        path.write_text(tomli_w.dumps(scenario))
    return paths


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, help="scenarios with one site, instead of random sets")
    parser.add_argument("--lab-program", type=Path, default=DEFAULT_LAB_PROGRAM,
                        help="the random sets are drawn by ../bench/link_bench, relative to its directory")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000), help="by default a new one")
    parser.add_argument("--set-count", type=int, default=50)
    parser.add_argument("--internet-rtt-ms", type=int, default=20,
                        help="added to the round trip of each channel in the random sets with odd numbers")
    parser.add_argument("--directions", nargs="+", choices=DIRECTIONS, default=DIRECTIONS)
    parser.add_argument("--cases", nargs="+", choices=(*SENDERS, *SITE_CASES), default=(*SENDERS, *SITE_CASES))
    parser.add_argument("--cases-per-set", type=int, help="runs a random sample of each set's directions and cases")
    parser.add_argument("--duration-s", type=int, default=30, choices=range(10, 3601), metavar="SECONDS",
                        help="of a long transfer or a call; it also limits the objects")
    parser.add_argument("--warm-up-s", type=int, default=3,
                        help="of earlier transfers in each direction; with 0 the bundle has never seen a channel full")
    parser.add_argument("--without-mptcp", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) * 9 // 16, 1),
                        help="simultaneous cases; each needs almost two cores and 2.5 GiB")
    parser.add_argument("--output", type=Path, help="a JSON file for all results")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    print(f"Seed {options.seed}", flush=True)
    futures = []
    with (tempfile.TemporaryDirectory(prefix="stackbond-sets-") as directory,
          ThreadPoolExecutor(options.jobs) as executor):
        paths = options.scenarios or draw_scenarios(options, Path(directory))
        generator = random.Random(options.seed)
        for path in paths:
            cases = [(SiteDirection(path, direction), case) for direction in options.directions
                     for case in options.cases if (case, direction) != ("quic-go", "up")]
            for site, case in generator.sample(cases, min(options.cases_per_set or len(cases), len(cases))):
                judge = (functools.partial(judge_transfers, options, site, case) if case in SENDERS else
                         functools.partial(SITE_CASES[case], options.lab_program, site, options.seed,
                                           options.duration_s, options.warm_up_s))
                futures.append(executor.submit(run_case, f"{site} {case}", judge))
                # Starting a lab takes far more CPU than running it.
                time.sleep(1)
    verdicts = [verdict for future in futures for verdict in future.result()]
    if options.output:
        options.output.write_text(json.dumps([asdict(verdict) for verdict in verdicts]))
    sys.exit(0 if check_targets(verdicts) else 1)


if __name__ == "__main__":
    main()
