#!/usr/bin/python3
"""Measure one TCP flow through stackbond and over kernel MPTCP on the same emulated links, and plot both.

Needs root, iperf3, mptcpize and python3-matplotlib. MPTCP opens its first subflow on channel 0 and one more on each
other channel. It runs from the site to the core without a tunnel or encryption.
"""
import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from live_lab import (DEFAULT_LAB_PROGRAM, DIRECTIONS, Transfer, get_steady_goodput, measure_goodput, run_command,
                      start_lab)
from matplotlib.figure import Figure

SYSTEM_COLORS = {"stackbond": "#1f6fb2", "MPTCP": "#d9731a"}


@dataclass(frozen=True)
class Experiment:
    scenario: Path
    direction: str
    system: str


# The receiver's goodput in Mbit/s, one value per second, for each run.
Results = dict[Experiment, list[list[float]]]


def configure_mptcp(site_namespace: str, core_namespace: str) -> None:
    for namespace in (site_namespace, core_namespace):
        run_command("ip", "-n", namespace, "mptcp", "limits", "set", "subflows", "8", "add_addr_accepted", "8")
    for interface in json.loads(run_command("ip", "-n", site_namespace, "-json", "-4", "address")):
        name = interface["ifname"]
        if name.startswith("wan") and name != "wan0":
            address = interface["addr_info"][0]["local"]
            run_command("ip", "-n", site_namespace, "mptcp", "endpoint", "add", address, "dev", name, "subflow")


def run_experiment(experiment: Experiment, seed: int, options: argparse.Namespace) -> list[float]:
    uses_mptcp = experiment.system == "MPTCP"
    with start_lab(options.lab, experiment.scenario, seed) as lab:
        if uses_mptcp:
            configure_mptcp(lab.site_namespace, lab.core_namespace)
        return measure_goodput(lab, Transfer(experiment.direction, options.duration_s, options.congestion_control,
                                             uses_mptcp=uses_mptcp))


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
    parser.add_argument("--lab", type=Path, default=DEFAULT_LAB_PROGRAM)
    parser.add_argument("--output", type=Path, default=Path("compare_mptcp.svg"))
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="of the first run; each further run adds 1")
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--jobs", type=int, default=1, help="labs that run at the same time, about one core each")
    options = parser.parse_args()

    runs = [(Experiment(scenario, direction, system), options.seed + index) for index in range(options.runs)
            for scenario in options.scenarios for direction in DIRECTIONS for system in SYSTEM_COLORS]
    results: Results = {}
    with ThreadPoolExecutor(options.jobs) as executor:
        all_series = executor.map(lambda run: run_experiment(run[0], run[1], options), runs)
        for (experiment, _), series in zip(runs, all_series):
            results.setdefault(experiment, []).append(series)
    print_table(results)
    write_plot(results, options)


if __name__ == "__main__":
    main()
