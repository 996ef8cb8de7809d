#!/usr/bin/python3
"""Stall a group just below its capacity, and print its recovery as a Markdown table. Needs root and an idle machine.

The scenario has no faults and confines its servers with `cpus`. The capacity is the highest traffic scale at which
99% of the bytes arrive.
"""
import argparse
import tempfile
import tomllib
from pathlib import Path

from lab_runs import LabRun, Table, print_header, print_row
from live_lab import DEFAULT_LAB_PROGRAM

STALL_LOAD = 0.9
STALL_S = 2
SEARCH_STEP_COUNT = 4
# Service is normal while at most this share of the sites waits for 200 ms or more.
MAX_STALLED_SHARE = 0.01


def run_scenario(options: argparse.Namespace, traffic_scale: float, faults: str = "") -> LabRun:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "scenario.toml")
        path.write_text(options.scenario.read_text() + faults)
        timeline_options = ["--html", f"{directory}/report.html"] if faults else []
        return LabRun(options.programs, path, options.seed, "--traffic-scale", str(traffic_scale), *timeline_options)


def find_capacity(options: argparse.Namespace) -> float:
    low, high = 0.0, 1.6
    for _ in range(SEARCH_STEP_COUNT):
        scale = (low + high) / 2
        low, high = (scale, high) if run_scenario(options, scale).is_valid else (low, scale)
    return low


def format_verdict(report: Table) -> str:
    violations = [name for name, count in report["violations"].items() if count]
    return ", ".join(violations + report["invalid_reasons"] + report["failures"]) or "none"


def compute_recovery_seconds(report: Table, end_s: float) -> float:
    series, interval_s = report["timeline"]["series"], report["timeline"]["interval_s"]
    stalled_counts = map(max, series["stalled_sites_down"], series["stalled_sites_up"])
    limit = MAX_STALLED_SHARE * report["sites"]["total"]
    last_index = max((index for index, count in enumerate(stalled_counts) if count > limit), default=0)
    return float(max(0, (last_index + 1) * interval_s - end_s))


def measure_stalls(options: argparse.Namespace, capacity: float) -> None:
    scenario = tomllib.loads(options.scenario.read_text())
    start_s = scenario["warmup_s"] + 1
    servers = [f'kind = "server_pause"\nservers = [{index}]' for index in range(scenario["servers"]["count"])]
    gateways = [f'kind = "gateway_pause"\ngateway = {index}' for index in range(scenario["servers"]["gateways"])]
    cases = {"server": servers[:1], "servers": servers, "gateway": gateways[:1], "gateways": gateways,
             "all": servers + gateways}
    print_header("Stalled", "Recovery s", "Upstream packets skipped", "Problems")
    for name in options.stalls:
        faults = "".join(f"\n[[faults]]\n{keys}\nat_s = {start_s}\nduration_s = {STALL_S}\n" for keys in cases[name])
        report = run_scenario(options, STALL_LOAD * capacity, faults).report
        losses = report["lost_packets_by_reason"]["up"]
        print_row(name, f"{compute_recovery_seconds(report, start_s + STALL_S):.1f}",
                  losses["passed"] + losses["gap_timeout"], format_verdict(report))


def main() -> None:
    stalls = ["server", "servers", "gateway", "gateways", "all"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--programs", type=Path, default=DEFAULT_LAB_PROGRAM.parent, metavar="DIRECTORY")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--capacity", type=float, metavar="TRAFFIC_SCALE", help="skips the search")
    parser.add_argument("--stalls", nargs="*", choices=stalls, default=stalls)
    options = parser.parse_args()
    capacity = options.capacity or find_capacity(options)
    if capacity == 0:
        parser.exit(1, "no traffic scale gave a valid run\n")
    print(f"The capacity is a traffic scale of {capacity:.2f}.\n")
    measure_stalls(options, capacity)


if __name__ == "__main__":
    main()
