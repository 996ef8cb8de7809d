#!/usr/bin/python3
"""Measure one TCP flow through stackbond and over kernel MPTCP on the same emulated links, and plot both.

Needs root, iperf3, mptcpize and python3-matplotlib. MPTCP opens its first subflow on channel 0 and one more on each
other channel. It runs from the site to the core without a tunnel or encryption.
"""
import argparse
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

SYSTEM_COLORS = {"stackbond": "#1f6fb2", "MPTCP": "#d9731a"}
DIRECTIONS = ("down", "up")


@dataclass(frozen=True)
class Experiment:
    scenario: Path
    direction: str
    system: str


# The receiver's goodput in Mbit/s, one value per second, for each run.
Results = dict[Experiment, list[list[float]]]


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{' '.join(map(str, arguments))} failed:\n{result.stdout[-1000:]}{result.stderr}")
    return result.stdout


@contextmanager
def start_lab(program: Path, scenario: Path) -> Iterator[dict[str, Any]]:
    """Yield the contents of topology.json."""
    with tempfile.TemporaryDirectory() as state_directory:
        run_command(program, "up", scenario, "--state-directory", state_directory)
        try:
            yield json.loads(Path(state_directory, "topology.json").read_text())
        finally:
            run_command(program, "down", "--state-directory", state_directory)


def configure_mptcp(site_namespace: str, core_namespace: str) -> None:
    for namespace in (site_namespace, core_namespace):
        run_command("ip", "-n", namespace, "mptcp", "limits", "set", "subflows", "8", "add_addr_accepted", "8")
    for interface in json.loads(run_command("ip", "-n", site_namespace, "-json", "-4", "address")):
        name = interface["ifname"]
        if name.startswith("wan") and name != "wan0":
            address = interface["addr_info"][0]["local"]
            run_command("ip", "-n", site_namespace, "mptcp", "endpoint", "add", address, "dev", name, "subflow")


def measure_goodput(experiment: Experiment, options: argparse.Namespace) -> list[float]:
    with start_lab(options.lab, experiment.scenario) as topology:
        site_namespace, core = topology["sites"][0]["namespace"], topology["core"]
        iperf, address = ["iperf3", "--json"], core["address"]
        if experiment.system == "MPTCP":
            configure_mptcp(site_namespace, core["namespace"])
            iperf, address = ["mptcpize", "run", *iperf], core["bypass_address"]
        client = ["ip", "netns", "exec", site_namespace, *iperf, "-c", address, "-t", str(options.duration_s),
                  "-C", options.congestion_control, "-R" if experiment.direction == "down" else "--get-server-output"]
        # `timeout` ends the server, which mptcpize would not pass a signal to.
        server = ["ip", "netns", "exec", core["namespace"], "timeout", str(options.duration_s + 60), *iperf, "-s", "-1"]
        with subprocess.Popen(server, stdout=subprocess.DEVNULL) as server_process:
            try:
                while server_process.poll() is None and not run_command("ss", "-N", core["namespace"], "-Hlt"):
                    time.sleep(0.05)
                report = json.loads(run_command(*client))
            finally:
                server_process.terminate()
    if "error" in report:
        raise SystemExit(f"{experiment}: iperf3: {report['error']}")
    intervals = report.get("server_output_json", report)["intervals"][:options.duration_s]
    return [interval["sum"]["bits_per_second"] / 1e6 for interval in intervals]


def get_steady_goodput(series: list[float]) -> float:
    return statistics.mean(series[len(series) // 2:])


def print_table(results: Results) -> None:
    print("| Links | Direction | System | Mbit/s in the second half of each run |\n|---|---|---|---|")
    for experiment, runs in results.items():
        goodputs = " / ".join(f"{get_steady_goodput(series):.1f}" for series in runs)
        print(f"| {experiment.scenario.stem} | {experiment.direction} | {experiment.system} | {goodputs} |")


def write_plot(results: Results, options: argparse.Namespace) -> None:
    figure = Figure(figsize=(10, 2.8 * len(options.scenarios) + 0.5), layout="constrained")
    figure.suptitle(f"One {options.congestion_control.upper()} flow, real processes on emulated links, a line per run")
    panels = figure.subplots(len(options.scenarios), len(DIRECTIONS), squeeze=False, sharey="row")
    for experiment, runs in results.items():
        panel = panels[options.scenarios.index(experiment.scenario)][DIRECTIONS.index(experiment.direction)]
        panel.set(title=f"{experiment.scenario.stem}, {experiment.direction}", xlabel="Time (s)",
                  ylabel="Goodput (Mbit/s)")
        panel.grid(True, alpha=0.3)
        for index, series in enumerate(runs):
            panel.plot(range(1, len(series) + 1), series, color=SYSTEM_COLORS[experiment.system], linewidth=1,
                       label=experiment.system if index == 0 else None)
    for panel in panels.flat:
        panel.set_ylim(bottom=0)
    panels[0][0].legend(loc="lower right")
    figure.savefig(options.output, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path, help="scenario files; the first site of each is used")
    parser.add_argument("--lab", type=Path, default=Path(__file__).parent.parent / "build/release/bin/stackbond-lab")
    parser.add_argument("--output", type=Path, default=Path("compare_mptcp.svg"))
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--jobs", type=int, default=1, help="labs that run at the same time, about one core each")
    options = parser.parse_args()

    experiments = [Experiment(scenario, direction, system) for _ in range(options.runs)
                   for scenario in options.scenarios for direction in DIRECTIONS for system in SYSTEM_COLORS]
    results: Results = {}
    with ThreadPoolExecutor(options.jobs) as executor:
        all_series = executor.map(lambda experiment: measure_goodput(experiment, options), experiments)
        for experiment, series in zip(experiments, all_series):
            results.setdefault(experiment, []).append(series)
    print_table(results)
    write_plot(results, options)


if __name__ == "__main__":
    main()
