#!/usr/bin/python3
"""Runs real processes under random faults, and checks that their memory and descriptors do not grow. Needs root."""

import argparse
import csv
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import astuple, dataclass, fields
from pathlib import Path

from live_lab import DEFAULT_LAB_PROGRAM

SAMPLE_INTERVAL_S = 2
MEAN_FAULT_INTERVAL_S = 10
# The other servers and gateway 0 are never killed, because a restart would hide their growth.
KILLED_SERVERS = (3, 4, 5)
KILLED_GATEWAY = 1
SERVER_COUNT = 6
MAX_MEMORY_GROWTH_FRACTION = 0.05
# The allocator takes memory in huge pages of 2 MiB.
MEMORY_TOLERANCE_MIB = 4
MAX_DESCRIPTOR_GROWTH = 1

Fault = dict[str, object]


@dataclass(frozen=True)
class Sample:
    time_s: float
    memory_mib: float
    descriptor_count: int


def draw_fault(generator: random.Random) -> Fault:
    server = [generator.randrange(SERVER_COUNT)]
    direction = generator.choice(["both", "inbound", "outbound"])
    channels = {"sites_percent": 30, "profile": generator.choice(["dsl", "cellular", "satellite"])}
    faults: list[Fault] = [
        {"kind": "server_crash", "servers": [generator.choice(KILLED_SERVERS)]},
        {"kind": "server_pause", "servers": server},
        {"kind": "server_partition", "servers": server, "direction": direction,
         "peers": generator.choice(["servers", "core", "sites", "all"])},
        {"kind": "server_drain", "servers": server},
        {"kind": "gateway_crash", "gateway": KILLED_GATEWAY},
        {"kind": "gateway_pause", "gateway": generator.randrange(2)},
        {"kind": "ledger_stop"},
        {"kind": "channel_stall", "direction": direction, **channels},
        {"kind": "channel_blackhole", "direction": direction, **channels},
        {"kind": "site_power_loss", "sites_percent": 50, "redial_window_s": 2},
    ]
    return generator.choices(faults, weights=[3, 3, 3, 1, 1, 1, 1, 1, 1, 3])[0]


def format_scenario(duration_s: int, seed: int) -> str:
    generator = random.Random(seed)
    text = f"seed = {seed}\nduration_s = {duration_s}\n{Path(__file__).with_suffix('.toml').read_text()}"
    start_s = 10.0
    while (start_s := start_s + generator.expovariate(1 / MEAN_FAULT_INTERVAL_S)) < duration_s - 20:
        fault = draw_fault(generator) | {"at_s": round(start_s, 3), "duration_s": round(generator.uniform(0.1, 5), 3)}
        text += "\n[[faults]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fault.items())
    return text


def sample_daemons(state_directory: Path, time_s: float) -> Iterator[tuple[tuple[str, int], Sample]]:
    """Yields the name, the process identifier and a sample of each server and gateway."""
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (directory / "cmdline").read_text(errors="replace").split("\0")
            if not arguments[0].endswith(("stackbond-server", "stackbond-gateway")):
                continue
            config_path = Path(arguments[2])
            if config_path.parent != state_directory:
                continue
            status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
            sample = Sample(time_s, int(status["RssAnon"].split()[0]) / 1024, len(os.listdir(directory / "fd")))
        except (OSError, IndexError, KeyError):
            # The process has ended.
            continue
        yield (config_path.stem, int(directory.name)), sample


def check_growth(name: str, samples: list[Sample], duration_s: int) -> bool:
    """Compares the medians of the second and the last quarter of the run. The first fills the pools and caches."""
    quarters = [[sample for sample in samples if int(4 * sample.time_s / duration_s) == index] for index in range(4)]
    memory = [statistics.median(sample.memory_mib for sample in quarter) for quarter in quarters]
    descriptors = [statistics.median_low(sample.descriptor_count for sample in quarter) for quarter in quarters]
    is_flat = (memory[3] <= memory[1] * (1 + MAX_MEMORY_GROWTH_FRACTION) + MEMORY_TOLERANCE_MIB
               and descriptors[3] <= descriptors[1] + MAX_DESCRIPTOR_GROWTH)
    print(f"{name:10} MiB {' '.join(f'{value:6.1f}' for value in memory)}   descriptors {descriptors}   "
          f"{'ok' if is_flat else 'GROWS'}")
    return is_flat


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True, help="receives the samples and the report")
    parser.add_argument("--duration", type=int, default=1800, help="seconds, at least 60")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the traffic")
    parser.add_argument("--lab", type=Path, default=DEFAULT_LAB_PROGRAM, help="the stackbond-lab program")
    arguments = parser.parse_args()
    if arguments.duration < 60:
        parser.error(f"--duration is {arguments.duration}; it must be at least 60")
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text(format_scenario(arguments.duration, arguments.seed))

    processes: dict[tuple[str, int], list[Sample]] = defaultdict(list)
    start_time = time.monotonic()
    with subprocess.Popen([arguments.lab, "run", directory / "scenario.toml", "--report", directory / "report.json",
                           "--core-port", "geneve", "--state-directory", directory / "state"]) as lab:
        while lab.poll() is None:
            for key, sample in sample_daemons(directory / "state", time.monotonic() - start_time):
                processes[key].append(sample)
            time.sleep(SAMPLE_INTERVAL_S)

    with (directory / "samples.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["name", "process_id", *(field.name for field in fields(Sample))])
        writer.writerows((*key, *astuple(sample)) for key, samples in processes.items() for sample in samples)
    print("\nMedians of each quarter, for the processes that ran throughout:")
    results = [check_growth(name, samples, arguments.duration) for (name, _), samples in sorted(processes.items())
               if samples[0].time_s < arguments.duration / 4 and samples[-1].time_s > arguments.duration * 7 / 8]
    # One gateway is never killed.
    expected_count = SERVER_COUNT - len(KILLED_SERVERS) + 1
    if len(results) < expected_count:
        print(f"{len(results)} processes ran throughout; expected at least {expected_count}")
        return lab.returncode or 1
    return lab.returncode if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
