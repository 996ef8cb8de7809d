#!/usr/bin/python3
"""Load the gateways or the servers beyond their capacity, check the promises, and print a Markdown table.

The packet threads of one role get the last CPUs to themselves, slowed to --cpu-percent, so that the other CPUs can
offer four times as much as they carry. The capacity is the highest step of a rising load that arrives in full.
Needs root, six CPUs and an idle machine. The exit status is 1 if a check fails.
"""
import argparse
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

from lab_runs import Table, print_header, print_row
from live_lab import DEFAULT_LAB_PROGRAM

LARGE_PACKETS = [[64, 12], [576, 5], [1280, 23], [1500, 60]]
ACKNOWLEDGEMENTS = [[64, 72], [200, 12], [1280, 6], [1500, 10]]
SMALL_PACKETS = [[64, 100]]
PACKET_THREAD_PREFIXES = {"gateway": "shards-", "server": "worker-"}
MIN_GOODPUT_SHARE = 0.85
MAX_LOSS_RATIO = 0.01
MAX_CALL_DELAY_MS = 100
RECOVERY_S = 2
# The load before and after an overload, as a share of the capacity.
NORMAL_LOAD = 0.5
# A step's bytes in flight at its ends limit the precision.
MIN_STEP_DELIVERY_RATIO = 0.98
STEP_FACTOR = 1.14
STEP_COUNT = 17
STEP_S = 2


@dataclass(frozen=True)
class Mix:
    upstream_share: float
    down_packets: list[list[int]]
    up_packets: list[list[int]]
    # Above the capacity of one CPU of either role.
    max_mbps: float


MIXES = {"downloads": Mix(0.075, LARGE_PACKETS, ACKNOWLEDGEMENTS, 9000),
         "uploads": Mix(0.9, ACKNOWLEDGEMENTS, LARGE_PACKETS, 6500),
         "symmetric": Mix(0.5, LARGE_PACKETS, LARGE_PACKETS, 7500),
         "small": Mix(0.5, SMALL_PACKETS, SMALL_PACKETS, 600)}


@dataclass(frozen=True)
class Case:
    options: argparse.Namespace
    role: str
    mix: Mix

    @property
    def start_s(self) -> int:
        return int(self.options.dial_s + 3)


def format_scenario(case: Case, steps: list[tuple[float, float]], duration_s: float) -> str:
    """Each of `steps` is a start time and an offered load in Mbit/s."""
    options, mix = case.options, case.mix
    peak_mbps = max(mbps for _, mbps in steps)
    step_tables = ", ".join(f"{{at_s = {start_s}, down_percent = {mbps / peak_mbps * 100}, "
                            f"up_percent = {mbps / peak_mbps * 100}}}" for start_s, mbps in steps)
    profiles = "".join(f"""
[profiles.{name}]
down_mbps = 25
up_mbps = {up_mbps}
delay_ms = {delay_ms}
jitter_ms = {jitter_ms}
queue_ms = {queue_ms}
mtu_bytes = 1492
""" for name, up_mbps, delay_ms, jitter_ms, queue_ms in (("dsl", 10, 12, 2, 60), ("cellular", 10, 35, 15, 250),
                                                         ("satellite", 3, 312, 10, 300)))
    return f"""seed = {options.seed}
duration_s = {duration_s}
warmup_s = {case.start_s}

[servers]
count = {options.servers}
max_bundles = {2 * options.sites // options.servers}
workers = 1
gateways = {options.gateways}
{profiles}
[groups.sites]
count = {options.sites}
channels = ["dsl", "dsl", "cellular", "satellite"]
dial_start_s = 1
dial_window_s = {options.dial_s}

[traffic]
down_mbps = {peak_mbps * (1 - mix.upstream_share)}
up_mbps = {peak_mbps * mix.upstream_share}
zipf_exponent = {options.zipf_exponent}
site_cap_percent = 60
burst_on_ms = 1000
burst_off_ms = 3000
down_packet_mix = {mix.down_packets}
up_packet_mix = {mix.up_packets}
interactive_sites_percent = {options.call_percent}
interactive_packet_bytes = 200
interactive_interval_ms = 20
steps = [{step_tables}]
"""


def occupy_cpu(cpu: int, free_percent: float) -> None:
    """Leaves `free_percent` of each millisecond to the other tasks of `cpu`."""
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        end_time = time.monotonic() + (100 - free_percent) / 100_000
        while time.monotonic() < end_time:
            pass
        time.sleep(free_percent / 100_000)


def confine_packet_threads(lab_process_id: int, role: str, cpus: list[int]) -> None:
    process_ids = [word for path in Path(f"/proc/{lab_process_id}/task").glob("*/children")
                   for word in path.read_text().split()]
    threads = [path for process_id in process_ids for path in Path(f"/proc/{process_id}/task").iterdir()
               if (path / "comm").read_text().startswith(PACKET_THREAD_PREFIXES[role])]
    for index, path in enumerate(threads):
        os.sched_setaffinity(int(path.name), {cpus[index % len(cpus)]})


def run_lab(case: Case, steps: list[tuple[float, float]], duration_s: float, status_s: float = 0) -> Table:
    """Returns the report, and in its key `problems` those of `stackbondctl status` at about `status_s`."""
    options = case.options
    cpus = sorted(os.sched_getaffinity(0))
    lab_cpus, role_cpus = cpus[:-options.cpu_count], cpus[-options.cpu_count:]
    limiters = [multiprocessing.Process(target=occupy_cpu, args=(cpu, options.cpu_percent), daemon=True)
                for cpu in role_cpus if options.cpu_percent < 100]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "scenario.toml").write_text(format_scenario(case, steps, duration_s))
        log_path, state_directory = directory / "lab.log", options.log_directory or directory / "state"
        with log_path.open("w") as log_file, subprocess.Popen(
                [options.programs / "stackbond-lab", "run", directory / "scenario.toml", "--report",
                 directory / "report.json", "--html", directory / "report.html", "--state-directory", state_directory,
                 "--threads", str(options.threads), "--time-dilation", str(options.time_dilation)],
                stdout=log_file, stderr=subprocess.STDOUT, preexec_fn=lambda: os.sched_setaffinity(0, lab_cpus)) as lab:
            while "running with workers" not in log_path.read_text() and lab.poll() is None:
                time.sleep(0.02)
            problems = []
            if lab.poll() is None:
                confine_packet_threads(lab.pid, case.role, role_cpus)
                time.sleep((case.start_s - 1.5) * options.time_dilation)
                for limiter in limiters:
                    limiter.start()
            if status_s and lab.poll() is None:
                time.sleep((status_s - case.start_s + 1.5) * options.time_dilation)
                status = subprocess.run([options.programs / "stackbondctl", "--config", state_directory / "ctl.toml",
                                         "status", "--json"], capture_output=True,
                                        preexec_fn=lambda: os.sched_setaffinity(0, lab_cpus))
                problems = json.loads(status.stdout)["problems"]
        for limiter in filter(multiprocessing.Process.is_alive, limiters):
            limiter.kill()
        if not (directory / "report.json").exists():
            raise RuntimeError(f"the lab wrote no report:\n{log_path.read_text()}")
        report: Table = json.loads((directory / "report.json").read_text())
    if options.log_directory:
        (options.log_directory / "report.json").write_text(json.dumps(report))
    return report | {"problems": problems}


def measure_mbps(report: Table, kind: str, start_s: float, end_s: float) -> float:
    """Returns the mean of both directions together. `kind` is "offered" or "delivered"."""
    series, interval_s = report["timeline"]["series"], report["timeline"]["interval_s"]
    return float(sum(mean(series[f"{kind}_{direction}_mbps"][round(start_s / interval_s):round(end_s / interval_s)])
                     for direction in ("down", "up")))


def get_call_delay_ms(report: Table, start_s: int, end_s: int) -> float:
    """Returns the highest p99 of any second."""
    return float(max(report["interactive_delay_ms_by_second"][str(second)]["p99"] for second in range(start_s, end_s)))


def find_capacity(case: Case) -> float:
    max_mbps = case.mix.max_mbps * case.options.cpu_count * case.options.cpu_percent / 100 * case.options.time_dilation
    steps = [(case.start_s + STEP_S * index, max_mbps / STEP_FACTOR ** (STEP_COUNT - 1 - index))
             for index in range(STEP_COUNT)]
    report = run_lab(case, [(0, steps[0][1] / 2), *steps], case.start_s + STEP_S * STEP_COUNT)
    rates = [[measure_mbps(report, kind, start_s + STEP_S / 4, start_s + STEP_S) for kind in ("offered", "delivered")]
             for start_s, _ in steps]
    full_rates = [delivered for offered, delivered in rates if delivered >= MIN_STEP_DELIVERY_RATIO * offered]
    if len(full_rates) in (0, STEP_COUNT):
        raise RuntimeError(f"the capacity is not between {steps[0][1]:.0f} and {max_mbps:.0f} Mbit/s: {rates}")
    return max(full_rates)


def list_failures(case: Case, report: Table) -> list[str]:
    counters = report["gateway_counters"]
    codes = {problem["code"] for problem in report["problems"] if f"{case.role}-" in problem["message"]}
    counts = report["violations"] | {
        "unconfirmed": report["unconfirmed_packets"], "moved bundles": report["moved_bundle_count"],
        "moved shards": counters.get("takeovers", 0) + counters.get("handovers", 0),
        "no problem in status": f"{case.role}_overloaded" not in codes}
    return [*(name for name, count in counts.items() if count), *report["invalid_reasons"], *report["failures"]]


def check_overload(case: Case, capacity_mbps: float, load: float, is_recovery: bool) -> tuple[list[str], list[str]]:
    """Returns the figures and the failed checks. The lab finds the light sites only if the load does not fall."""
    start_s, end_s = case.start_s, case.start_s + case.options.overload_s
    steps = [(0.0, NORMAL_LOAD * capacity_mbps), (start_s, load * capacity_mbps)]
    duration_s = end_s + RECOVERY_S + 2 if is_recovery else end_s
    report = run_lab(case, steps + [(end_s, steps[0][1])] * is_recovery, duration_s, (start_s + end_s) / 2)
    goodput_share = measure_mbps(report, "delivered", start_s, end_s) / capacity_mbps
    down_loss, up_loss = (None if is_recovery else report[key]
                          for key in ("light_site_loss_ratio", "light_site_upstream_loss_ratio"))
    call_loss, call_delay_ms = max(report["interactive_loss_ratio"].values()), report["interactive_delay_ms"]["p99"]
    checks = {"goodput": goodput_share >= MIN_GOODPUT_SHARE, "light downloads": (down_loss or 0) < MAX_LOSS_RATIO,
              "light uploads": (up_loss or 0) < MAX_LOSS_RATIO,
              "call loss": call_loss < MAX_LOSS_RATIO, "call delay": call_delay_ms < MAX_CALL_DELAY_MS}
    recovery = ""
    if is_recovery:
        offered, delivered = (measure_mbps(report, kind, end_s + RECOVERY_S, duration_s)
                              for kind in ("offered", "delivered"))
        delay_ms = get_call_delay_ms(report, end_s + RECOVERY_S, duration_s)
        # More than the offered load is a backlog that has not ended.
        checks["recovery"] = abs(delivered / offered - 1) < 1 - MIN_STEP_DELIVERY_RATIO and delay_ms < MAX_CALL_DELAY_MS
        recovery = f"{100 * delivered / offered:.0f}%, {delay_ms:.0f} ms"
    figures = [f"{measure_mbps(report, 'offered', start_s, end_s) / capacity_mbps:.1f}", f"{100 * goodput_share:.0f}",
               ", ".join("-" if loss is None else f"{100 * loss:.2f}" for loss in (down_loss, up_loss)),
               f"{100 * call_loss:.2f}", f"{call_delay_ms:.0f}", recovery]
    return figures, [name for name, holds in checks.items() if not holds] + list_failures(case, report)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, default=DEFAULT_LAB_PROGRAM.parent, metavar="DIRECTORY")
    parser.add_argument("--roles", nargs="+", choices=PACKET_THREAD_PREFIXES, default=PACKET_THREAD_PREFIXES)
    parser.add_argument("--mixes", nargs="+", choices=MIXES, default=MIXES)
    parser.add_argument("--loads", type=float, nargs="*", default=[2, 4], help="multiples of the capacity that last")
    parser.add_argument("--recovery-loads", type=float, nargs="*", default=[4], help="multiples that end")
    parser.add_argument("--capacity-mbps", type=float, help="skips the search")
    parser.add_argument("--cpu-count", type=int, default=1, help="the CPUs of the role's packet threads")
    parser.add_argument("--cpu-percent", type=float, default=30, help="the share of each that they get")
    parser.add_argument("--log-directory", type=Path, help="keeps the logs and the report of the latest run")
    for name, default in (("seed", 1), ("servers", 3), ("gateways", 2), ("sites", 1000), ("dial-s", 3),
                          ("overload-s", 12), ("threads", 3), ("time-dilation", 1), ("call-percent", 5.0),
                          ("zipf-exponent", 0.7)):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    return parser.parse_args()


def main() -> int:
    options = parse_arguments()
    print_header("Role", "Mix", "Capacity Mbit/s", "Load", "Goodput %", "Light sites lost % down, up",
                 "Calls lost %", "Calls' p99 ms", f"Delivery and p99 {RECOVERY_S} s after", "Failed")
    failure_count = 0
    for role in options.roles:
        for mix_name in options.mixes:
            case = Case(options, role, MIXES[mix_name])
            capacity_mbps = options.capacity_mbps or find_capacity(case)
            for loads, is_recovery in (options.loads, False), (options.recovery_loads, True):
                for load in loads:
                    figures, failures = check_overload(case, capacity_mbps, load, is_recovery)
                    print_row(role, mix_name, f"{capacity_mbps:.0f}", *figures, ", ".join(failures) or "none")
                    failure_count += len(failures)
    return 1 if failure_count else 0


if __name__ == "__main__":
    raise SystemExit(main())
