#!/usr/bin/env python3
"""Checks the promises from outside while real processes fail. Run it as root; `make test-long` does.

It shares no code with lab/checker or lab/workload. journal/promise_audit.md has the method.
The exit status is 1 if a case has a violation.
"""

import argparse
import json
import random
import re
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import asdict
from itertools import groupby
from multiprocessing import get_context
from pathlib import Path

from audit_cases import build_cases
from audit_checker import check_record, summarize_record
from audit_lab import Json, Lab
from audit_traffic import TrafficPlan, run_traffic

# Packets per second, down and up, for the sites of audit.toml. The last site's rates exceed its capacity.
PACKET_RATES = ((9000, 3600), (4500, 1700), (3000, 1200), (2200, 900), (1000, 400), (900, 300))


def sample_ledger(lab: Lab, end_time: float) -> list[Json]:
    samples: list[Json] = []
    while time.time() < end_time:
        process = lab.run_ctl_command("--timeout", "1", "show", "bundles", "--json")
        if process.returncode == 0:
            samples += json.loads(process.stdout)["bundles"]
        time.sleep(0.2)
    return samples


def capture_epochs(lab: Lab, site_name: str, end_time: float) -> list[int]:
    """Returns the epochs of the site's upstream packets at its gateway, without consecutive repetitions."""
    epochs: list[int] = []
    while (remaining_s := end_time - time.time()) > 1:
        process = lab.run_ctl_command("--timeout", "1", "capture", site_name, "-w", "-", "--snap-length", "40",
                                      "--duration", str(int(remaining_s)))
        epochs += map(int, re.findall(rb"epoch (\d+)", process.stdout))
        time.sleep(0.1)
    return [epoch for epoch, _ in groupby(epochs)]


def record_case(lab: Lab, name: str, target: str, before: dict[str, Json], load: float,
                generator: random.Random) -> Json:
    topology = lab.read_topology()
    case = build_cases(lab, before[target], generator)[name]
    start_time = time.time() + 0.5
    plans = {site["name"]: TrafficPlan(site["namespace"], site["address"], topology["core"]["namespace"],
                                       topology["core"]["address"], 20000 + index,
                                       {"down": rates[0] * load, "up": rates[1] * load}, start_time, case.duration_s,
                                       generator.getrandbits(64))
             for index, (site, rates) in enumerate(zip(topology["sites"], PACKET_RATES))}
    with ProcessPoolExecutor(len(plans), get_context("fork")) as processes, ThreadPoolExecutor() as threads:
        traffic = {site_name: processes.submit(run_traffic, plan) for site_name, plan in plans.items()}
        samples = threads.submit(sample_ledger, lab, start_time + case.duration_s)
        epochs = threads.submit(capture_epochs, lab, target, start_time + case.duration_s)
        time.sleep(generator.uniform(2, 2.5))
        fault_time = time.time()
        case.apply()
    after = lab.read_bundles()
    return {"case": name, "target": target, "fault_time": fault_time, "stall_limit_s": case.stall_limit_s,
            "is_planned": case.is_planned, "has_gateway_fault": case.has_gateway_fault,
            "gateway_count": len(topology["gateways"]),
            "faults": [fault for fault in lab.applied_faults if fault["at_s"] >= fault_time],
            "sites": {site_name: {"address": plan.site_address, "rates": plan.packet_rates,
                                  "before": before[site_name], "after": after[site_name],
                                  "samples": [sample for sample in samples.result() if sample["name"] == site_name],
                                  "captured_epochs": epochs.result() if site_name == target else [],
                                  "streams": {direction: asdict(stream) for direction, stream in
                                              traffic[site_name].result().items()}}
                      for site_name, plan in plans.items()}}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="names from audit_cases.py; the default is all")
    parser.add_argument("--program-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--part", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"),
                        help="runs every COUNT-th case, starting at INDEX")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--load", type=float, default=1, help="multiplies the packet rates")
    parser.add_argument("--gateway-count", type=int, default=2)
    parser.add_argument("--target", help="the site whose owner or gateway fails; the default is random per case")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    lab = Lab(arguments.program_directory, arguments.output_directory / "lab")
    generator = random.Random(arguments.seed)
    violation_count = 0
    scenario_path = arguments.output_directory / "audit.toml"
    scenario_text = Path(__file__).with_name("audit.toml").read_text()
    scenario_path.write_text(scenario_text.replace("gateways = 2", f"gateways = {arguments.gateway_count}"))
    lab.run_lab_command("up", str(scenario_path), "--seed", str(arguments.seed))
    try:
        time.sleep(2)
        bundles = lab.read_bundles()
        names = arguments.cases or list(build_cases(lab, bundles["site-0"], generator))
        part_index, part_count = arguments.part
        for index, name in enumerate(names[part_index::part_count]):
            target = arguments.target or generator.choice(sorted(bundles))
            record = record_case(lab, name, target, bundles, arguments.load, generator)
            (arguments.output_directory / f"{index:02}-{name}.json").write_text(json.dumps(record))
            bundles = {site_name: site["after"] for site_name, site in record["sites"].items()}
            print(f"{index:02} {name}: {json.dumps(summarize_record(record))}", flush=True)
            for kind, text in check_record(record):
                violation_count += 1
                print(f"  VIOLATION {kind}: {text}", flush=True)
    finally:
        lab.run_lab_command("down")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
