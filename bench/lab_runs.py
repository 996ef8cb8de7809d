"""Runs `stackbond-lab run` with the programs of several builds, and formats the reports as a Markdown table."""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from live_lab import DEFAULT_LAB_PROGRAM

Table = dict[str, Any]
REPORT_COLUMNS = ["Programs", "Gbit/s", "CPUs: servers, gateways, etcd", "Gbit per CPU-second", "Gain",
                  "Generator CPU-seconds per Gbit", "Delivery %", "Interactive p99 ms", "Valid"]


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--programs", type=Path, nargs="+", default=[DEFAULT_LAB_PROGRAM.parent], metavar="DIRECTORY",
                        help="the programs of each build; the builds alternate, and gains refer to the first")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])


def print_row(*columns: object) -> None:
    print("|", " | ".join(map(str, columns)), "|", flush=True)


def print_header(*names: str) -> None:
    print_row(*names)
    print("|---" * len(names) + "|")


class LabRun:
    def __init__(self, program_directory: Path, scenario_path: Path, seed: int, *lab_options: str) -> None:
        self.program_directory = program_directory
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report.json")
            result = subprocess.run([program_directory / "stackbond-lab", "run", scenario_path, "--seed", str(seed),
                                     "--report", report_path, *lab_options], capture_output=True, text=True)
            if not report_path.exists():
                raise RuntimeError(f"the lab wrote no report:\n{result.stderr}")
            self.report: Table = json.loads(report_path.read_text())
        if result.returncode != 0:
            print(self.report["invalid_reasons"], self.report["failures"],
                  {name: count for name, count in self.report["violations"].items() if count}, file=sys.stderr)
        ratios = [ratio for ratio in self.report["delivery_ratio"].values() if ratio is not None]
        self.delivery_ratio: float = min(ratios, default=1)
        self.is_valid = result.returncode == 0 and self.delivery_ratio >= 0.99
        self.efficiency: float = self.report["gbit_per_cpu_second"] or 0
        scenario = tomllib.loads(scenario_path.read_text())
        seconds = self.report["cpu_seconds"]
        self.cpu_counts = [value / (scenario["duration_s"] - scenario["warmup_s"]) for value in (
            seconds["servers"], seconds["gateways"] + seconds.get("gateway_interrupts", 0), seconds["ledger"])]

    def compute_generator_cost(self) -> float:
        """Returns the generator's CPU-seconds per Gbit over the whole run, which every release's report allows."""
        traffic = self.report["traffic"].values()
        gigabits = sum(8e-9 * counts["measured_bytes"] * counts["delivered_packets"] / counts["measured_packets"]
                       for counts in traffic if counts.get("measured_packets"))
        return float(self.report["generator"]["cpu_seconds"] / gigabits)

    def format_columns(self, baseline: "LabRun") -> list[str]:
        """Returns REPORT_COLUMNS. Without traffic, the gain is that of the CPU count."""
        has_traffic = self.efficiency > 0 and baseline.efficiency > 0
        gain = self.efficiency / baseline.efficiency if has_traffic else sum(baseline.cpu_counts) / sum(self.cpu_counts)
        return [str(self.program_directory), f"{self.report['delivered_gbps'] or 0:.2f}",
                ", ".join(f"{count:.2f}" for count in self.cpu_counts), f"{self.efficiency:.3f}", f"{gain:.2f}",
                f"{self.compute_generator_cost():.2f}" if has_traffic else "", f"{100 * self.delivery_ratio:.2f}",
                f"{self.report['interactive_delay_ms']['p99'] or 0:.1f}", "yes" if self.is_valid else "no"]
