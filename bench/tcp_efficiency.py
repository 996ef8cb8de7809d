#!/usr/bin/python3
"""Measure Gbit per CPU-second for kernel TCP downloads over IPv6, and print a Markdown table.

Needs root, iperf3 and ethtool. 16 sites with real agents download from a host behind the core. A NAPI thread receives
its segments as a network card would, with GRO, and passes the aggregates to the gateways. That thread's time counts as
their receive interrupts. Another one runs that host's TCP, which would otherwise run in the gateways' writes.
"""
import argparse
import json
import os
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from lab_runs import Table, add_run_arguments, print_header, print_row
from live_lab import IPERF_PORT, Channel, make_scenario, read_cpu_seconds, run_command, run_in_background, start_lab

SITE_COUNT = 16
CHANNELS = [Channel(25, 12), Channel(25, 12), Channel(25, 35)]
SOURCE_ADDRESS = "2001:db8:ffff:1::2"
ROUTER_ADDRESS = "2001:db8:ffff:1::1"
WARMUP_S = 6
WINDOW_S = 10


@dataclass(frozen=True)
class Sample:
    server_seconds: float
    gateway_seconds: float
    interrupt_seconds: float
    delivered_bytes: int
    core_bytes: int
    core_buffer_count: int


def read_statistics(namespace: str, device: str) -> Table:
    statistics: Table = json.loads(run_command("ip", "-n", namespace, "-j", "-s", "link", "show", device))[0]["stats64"]
    return statistics


def read_sample(topology: Table, napi_thread_id: int) -> Sample:
    core = read_statistics(topology["core"]["namespace"], "eth0")["tx"]
    return Sample(sum(read_cpu_seconds(host["pid"]) for host in topology["servers"]),
                  sum(read_cpu_seconds(host["pid"]) for host in topology["gateways"]),
                  read_cpu_seconds(napi_thread_id),
                  sum(read_statistics(site["namespace"], "bond0")["rx"]["bytes"] for site in topology["sites"]),
                  core["bytes"], core["packets"])


def list_napi_threads() -> set[int]:
    return set(map(int, run_command("pgrep", "^napi/source0", accepted_status=1).split()))


def start_napi_thread(namespace: str) -> int:
    """Returns the identifier of the thread that receives on source0."""
    previous_ids = list_napi_threads()
    run_command("ip", "netns", "exec", namespace, "sh", "-ec",
                "ethtool -K source0 tso off gro on; echo 1 > /sys/class/net/source0/threaded")
    thread_id, = list_napi_threads() - previous_ids
    os.sched_setaffinity(thread_id, os.sched_getaffinity(0))
    return thread_id


def add_source_host(stack: ExitStack, core_namespace: str) -> str:
    """Returns its namespace. Both ends of its link have the name source0."""
    namespace = f"{core_namespace}-source"
    run_command("ip", "netns", "add", namespace)
    stack.callback(run_command, "ip", "netns", "delete", namespace)
    run_command(*f"ip -n {namespace} link add source0 numrxqueues 1 numtxqueues 1 type veth peer name source0 "
                 f"numrxqueues 1 numtxqueues 1 netns {core_namespace}".split())
    for host, address in ((namespace, SOURCE_ADDRESS), (core_namespace, ROUTER_ADDRESS)):
        run_command(*f"ip -n {host} address add {address}/64 dev source0 nodad".split())
        run_command(*f"ip -n {host} link set source0 up".split())
    run_command(*f"ip -n {namespace} route add default via {ROUTER_ADDRESS}".split())
    return namespace


def start_downloads(stack: ExitStack, topology: Table, source_namespace: str) -> None:
    ports = range(IPERF_PORT, IPERF_PORT + SITE_COUNT)
    for port in ports:
        stack.enter_context(run_in_background(
            f"ip netns exec {source_namespace} iperf3 --server --interval 0 --port {port}".split(), is_quiet=True))
    while len(run_command("ss", "-N", source_namespace, "-Hlnt").splitlines()) < SITE_COUNT:
        time.sleep(0.1)
    for site, port in zip(topology["sites"], ports, strict=True):
        stack.enter_context(run_in_background(
            f"ip netns exec {site['namespace']} iperf3 --client {SOURCE_ADDRESS} --port {port} --reverse "
            "--congestion cubic --interval 0 --time 0".split(), is_quiet=True))


def measure_run(program_directory: Path, scenario_path: Path, seed: int) -> tuple[float, list[str]]:
    """Returns the efficiency, and the columns before it."""
    with start_lab(program_directory / "stackbond-lab", scenario_path, seed) as lab, ExitStack() as stack:
        topology = json.loads((lab.state_directory / "topology.json").read_text())
        source_namespace = add_source_host(stack, lab.core_namespace)
        start_napi_thread(source_namespace)
        napi_thread_id = start_napi_thread(lab.core_namespace)
        start_downloads(stack, topology, source_namespace)
        time.sleep(WARMUP_S)
        start_time, before = time.monotonic(), read_sample(topology, napi_thread_id)
        time.sleep(WINDOW_S)
        duration_s, after = time.monotonic() - start_time, read_sample(topology, napi_thread_id)
    seconds = [after.server_seconds - before.server_seconds, after.gateway_seconds - before.gateway_seconds,
               after.interrupt_seconds - before.interrupt_seconds]
    gigabits = (after.delivered_bytes - before.delivered_bytes) * 8e-9
    aggregate_size = (after.core_bytes - before.core_bytes) / (after.core_buffer_count - before.core_buffer_count)
    return gigabits / sum(seconds), [f"{gigabits / duration_s:.2f}", f"{aggregate_size:.0f}",
                                     ", ".join(f"{value / duration_s:.2f}" for value in seconds)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_arguments(parser)
    options = parser.parse_args()
    print_header("Seed", "Programs", "Gbit/s", "Bytes per buffer of the core", "CPUs: servers, gateways, interrupts",
                 "Gbit per CPU-second", "Gain")
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        Path(file.name).write_text(make_scenario(CHANNELS, SITE_COUNT))
        for seed in options.seeds:
            efficiencies = []
            for directory in options.programs:
                efficiency, columns = measure_run(directory, Path(file.name), seed)
                efficiencies.append(efficiency)
                print_row(seed, directory, *columns, f"{efficiency:.3f}", f"{efficiency / efficiencies[0]:.2f}")


if __name__ == "__main__":
    main()
