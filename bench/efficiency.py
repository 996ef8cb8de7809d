#!/usr/bin/python3
"""Measure Gbit per CPU-second of stackbond and of OpenVPN in alternating runs, and print a Markdown table.

Needs root, openvpn, openssl and iperf3. OpenVPN sends unpaced 1,400-byte UDP packets to one client over a veth pair,
with AES-256-GCM. Each of its four processes has a CPU of its own, and only the server process counts.
"""
import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from lab_runs import REPORT_COLUMNS, LabRun, add_run_arguments, print_header, print_row
from live_lab import read_cpu_seconds, run_command

WINDOW_S = 3


def start_process(stack: ExitStack, namespace: str, cpu: int, command: str) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(["ip", "netns", "exec", namespace, "taskset", "-c", str(cpu), *command.split()],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def read_received_bytes(namespace: str) -> int:
    link = json.loads(run_command("ip", "-n", namespace, "-json", "-statistics", "link", "show", "tun0"))[0]
    return int(link["stats64"]["rx"]["bytes"])


def measure_openvpn() -> float:
    cpus = sorted(os.sched_getaffinity(0)) * 4
    server, client = (f"sb-openvpn-{os.getpid()}-{role}" for role in ("server", "client"))
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        run_command(*f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=bench -keyout {directory}/key "
                     f"-out {directory}/certificate".split())
        for namespace in (server, client):
            run_command("ip", "netns", "add", namespace)
            stack.callback(run_command, "ip", "netns", "delete", namespace)
        run_command(*f"ip -n {server} link add eth0 type veth peer name eth0 netns {client}".split())
        for namespace, address in ((server, "10.0.0.1/24"), (client, "10.0.0.2/24")):
            run_command("ip", "-n", namespace, "address", "add", address, "dev", "eth0")
            run_command("ip", "-n", namespace, "link", "set", "eth0", "up")
        openvpn = (f"openvpn --dev tun0 --disable-dco --ca {directory}/certificate --cert {directory}/certificate "
                   f"--key {directory}/key --data-ciphers AES-256-GCM --fast-io --sndbuf 4194304 --rcvbuf 4194304")
        daemon = start_process(stack, server, cpus[0], f"{openvpn} --tls-server --dh none --ifconfig 10.1.0.1 10.1.0.2")
        start_process(stack, client, cpus[1], f"{openvpn} --tls-client --remote 10.0.0.1 --ifconfig 10.1.0.2 10.1.0.1")
        start_process(stack, client, cpus[2], "iperf3 --server")
        time.sleep(4)
        start_process(stack, server, cpus[3], "iperf3 --client 10.1.0.2 --udp --bitrate 0 --length 1372 --time 30")
        time.sleep(2)
        start_bytes, start_cpu_seconds = read_received_bytes(client), read_cpu_seconds(daemon.pid)
        time.sleep(WINDOW_S)
        gigabits = (read_received_bytes(client) - start_bytes) * 8e-9
        cpu_seconds = read_cpu_seconds(daemon.pid) - start_cpu_seconds
    return gigabits / cpu_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("lab_options", nargs="*", help="further options of stackbond-lab run, after --")
    parser.add_argument("--further-scenarios", type=Path, nargs="+", default=[], metavar="SCENARIO",
                        help="these run with the last build only, and their gains refer to the first scenario")
    add_run_arguments(parser)
    options = parser.parse_intermixed_args()
    cases = [(directory, options.scenario) for directory in options.programs]
    cases += [(options.programs[-1], scenario) for scenario in options.further_scenarios]
    print_header("Scenario", "Seed", *REPORT_COLUMNS, "OpenVPN", "Ratio to OpenVPN")
    for seed in options.seeds:
        openvpn = statistics.median(measure_openvpn() for _ in range(3))
        runs = []
        for directory, scenario in cases:
            runs.append(LabRun(directory, scenario, seed, "--isolate-cpus", *options.lab_options))
            print_row(scenario.stem, seed, *runs[-1].format_columns(runs[0]), f"{openvpn:.3f}",
                      f"{runs[-1].efficiency / openvpn:.2f}")


if __name__ == "__main__":
    main()
