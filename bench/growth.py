#!/usr/bin/python3
"""Run nearly idle groups of several sizes, and print each host's connections and CPUs as a Markdown table. Needs root.

After the measurement, a twentieth of the servers and one gateway crash. The exit status is 1 if a run fails.
"""
import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import tomli_w

from lab_runs import Table, print_header, print_row
from live_lab import DEFAULT_LAB_PROGRAM

BASE_SCENARIO = Path(__file__).resolve().parent.parent / "lab/scenarios/growth_rack.toml"
SITES_PER_SERVER = 4
SERVERS_PER_GATEWAY = 8
# The lab prints its first progress line at this time.
MEASUREMENT_START_S = 5
MEASUREMENT_S = 1
FAULT_START_S = 8


def build_scenario(server_count: int, options: argparse.Namespace) -> Table:
    scenario = tomllib.loads(BASE_SCENARIO.read_text())
    del scenario["zones"]
    scenario["servers"] = {"count": server_count, "max_bundles": 100, "workers": options.workers, "shards": 128,
                           "gateways": max(server_count // SERVERS_PER_GATEWAY, 3),
                           "gateway_threads": options.gateway_threads}
    scenario["groups"]["sites"] |= {"count": SITES_PER_SERVER * server_count, "dial_window_s": 3}
    scenario["traffic"] |= {"down_mbps": 0, "up_mbps": 0, "interactive_sites_percent": 100}
    crashed_indexes = list(range(server_count - max(server_count // 20, 1), server_count))
    faults = [{"kind": "server_crash", "at_s": FAULT_START_S, "servers": crashed_indexes},
              {"kind": "gateway_crash", "at_s": FAULT_START_S}]
    return scenario | {"warmup_s": MEASUREMENT_START_S, "duration_s": FAULT_START_S + 3.5, "faults": faults}


def list_processes(lab_id: int, program: str) -> list[Path]:
    paths = [Path("/proc", word) for children in Path(f"/proc/{lab_id}/task").glob("*/children")
             for word in children.read_text().split()]
    return [path for path in paths if (path / "exe").resolve().name == program]


def read_cpu_seconds(process: Path) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in (process / "task").iterdir()) / 1e9


def count_connections(process: Path) -> int:
    """Each host has its own network namespace."""
    names, values = (line.split() for line in (process / "net/snmp").read_text().splitlines() if line.startswith("Tcp"))
    return int(values[names.index("CurrEstab")])


def measure_hosts(lab_id: int, time_dilation: int) -> list[str]:
    roles = [list_processes(lab_id, program) for program in ("stackbond-server", "stackbond-gateway")]
    # The clients of a member of the ledger would count for the server on its host.
    ledger_namespaces = {(process / "ns/net").readlink() for process in list_processes(lab_id, "etcd")}
    roles[0] = [process for process in roles[0] if (process / "ns/net").readlink() not in ledger_namespaces]
    connection_counts = {process: count_connections(process) for processes in roles for process in processes}
    start_time = time.monotonic()
    first_seconds = {process: read_cpu_seconds(process) for processes in roles for process in processes}
    time.sleep(MEASUREMENT_S * time_dilation)
    interval_s = (time.monotonic() - start_time) / time_dilation
    percents = {process: 100 * (read_cpu_seconds(process) - seconds) / interval_s
                for process, seconds in first_seconds.items()}
    columns = []
    for processes in roles:
        counts = [connection_counts[process] for process in processes]
        loads = [percents[process] for process in processes]
        columns += [f"{statistics.mean(counts):.0f}, {max(counts)}", f"{statistics.mean(loads):.1f}, {max(loads):.1f}"]
    return columns


def run_group(server_count: int, options: argparse.Namespace) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(tomli_w.dumps(build_scenario(server_count, options)))
        command = [options.programs / "stackbond-lab", "run", scenario_path, "--report", report_path,
                   "--time-dilation", str(options.time_dilation)]
        output, columns = "", None
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
            for line in lab.stdout or []:
                output += line
                if columns is None and "sites connected" in line:
                    columns = measure_hosts(lab.pid, options.time_dilation)
        if lab.returncode != 0:
            print(output, file=sys.stderr)
        if columns is None or not report_path.exists():
            return False
        report = json.loads(report_path.read_text())
    print_row(server_count, report["gateway_count"], *columns, f"{report['longest_stall_ms']:.0f}",
              "pass" if lab.returncode == 0 else "FAIL")
    return lab.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, default=DEFAULT_LAB_PROGRAM.parent, metavar="DIRECTORY")
    parser.add_argument("--servers", type=int, nargs="+", default=[24, 48, 96, 200], metavar="COUNT")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--gateway-threads", type=int, default=2)
    parser.add_argument("--time-dilation", type=int, default=1)
    options = parser.parse_args()
    print_header("Servers", "Gateways", "A server's connections: mean, most", "Its % of a CPU",
                 "A gateway's connections", "Its % of a CPU", "Longest stall ms", "Result")
    results = [run_group(server_count, options) for server_count in options.servers]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
