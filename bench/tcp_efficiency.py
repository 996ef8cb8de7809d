#!/usr/bin/python3
"""Measure Gbit per CPU-second for kernel TCP downloads over IPv6, and print a Markdown table.

Needs root, iperf3 and at least 4 CPUs. 16 sites with real agents download from a host behind the core. Its aggregates
of segments reach the gateways whole, as those of GRO do. Receive packet steering moves their forwarding, with the
gateways' receive interrupts, to a CPU of its own, where it counts. It moves that host's TCP to the CPUs of the load.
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


def steer_interrupts(namespace: str, device: str, cpus: list[int]) -> None:
    mask = sum(1 << cpu for cpu in cpus)
    words = ",".join(f"{mask >> shift & 0xffffffff:x}" for shift in range(max(cpus) // 32 * 32, -1, -32))
    script = f"echo {words} > /sys/class/net/{device}/queues/rx-0/rps_cpus"
    run_command("ip", "netns", "exec", namespace, "sh", "-c", script)


def read_statistics(namespace: str, device: str) -> Table:
    statistics: Table = json.loads(run_command("ip", "-n", namespace, "-j", "-s", "link", "show", device))[0]["stats64"]
    return statistics


def read_interrupt_seconds(cpu: int) -> float:
    """Returns the time that is not idle, stolen or a task's. An idle CPU has no ticks that would sample interrupts."""
    fields = next(line.split() for line in Path("/proc/stat").read_text().splitlines() if line.startswith(f"cpu{cpu} "))
    user, nice, system, idle, iowait, _, _, steal = map(int, fields[1:9])
    return time.monotonic() - (user + nice + system + idle + iowait + steal) / os.sysconf("SC_CLK_TCK")


def read_sample(topology: Table, interrupt_cpu: int) -> Sample:
    core = read_statistics(topology["core"]["namespace"], "eth0")["tx"]
    return Sample(sum(read_cpu_seconds(host["pid"]) for host in topology["servers"]),
                  sum(read_cpu_seconds(host["pid"]) for host in topology["gateways"]),
                  read_interrupt_seconds(interrupt_cpu),
                  sum(read_statistics(site["namespace"], "bond0")["rx"]["bytes"] for site in topology["sites"]),
                  core["bytes"], core["packets"])


def add_source_host(stack: ExitStack, core_namespace: str) -> str:
    """Returns its namespace. Both ends of its link have the name source0."""
    namespace = f"{core_namespace}-source"
    run_command("ip", "netns", "add", namespace)
    stack.callback(run_command, "ip", "netns", "delete", namespace)
    run_command(*f"ip -n {namespace} link add source0 type veth peer name source0 netns {core_namespace}".split())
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


def measure_run(program_directory: Path, scenario_path: Path, seed: int, cpus: list[int]) -> tuple[float, list[str]]:
    """Returns the efficiency, and the columns before it."""
    interrupt_cpu, *other_cpus = cpus
    daemon_count = max(1, len(other_cpus) // 4)
    daemon_cpus, load_cpus = other_cpus[:daemon_count], other_cpus[daemon_count:]
    os.sched_setaffinity(0, load_cpus)
    with start_lab(program_directory / "stackbond-lab", scenario_path, seed) as lab, ExitStack() as stack:
        topology = json.loads((lab.state_directory / "topology.json").read_text())
        for host in topology["servers"] + topology["gateways"]:
            run_command("taskset", "--all-tasks", "-pc", ",".join(map(str, daemon_cpus)), str(host["pid"]))
        source_namespace = add_source_host(stack, lab.core_namespace)
        steer_interrupts(lab.core_namespace, "source0", [interrupt_cpu])
        steer_interrupts(source_namespace, "source0", load_cpus)
        start_downloads(stack, topology, source_namespace)
        time.sleep(WARMUP_S)
        start_time, before = time.monotonic(), read_sample(topology, interrupt_cpu)
        time.sleep(WINDOW_S)
        duration_s, after = time.monotonic() - start_time, read_sample(topology, interrupt_cpu)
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
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 4:
        parser.error(f"this process may use {len(cpus)} CPUs, and needs at least 4")
    print_header("Seed", "Programs", "Gbit/s", "Bytes per buffer of the core", "CPUs: servers, gateways, interrupts",
                 "Gbit per CPU-second", "Gain")
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        Path(file.name).write_text(make_scenario(CHANNELS, SITE_COUNT))
        for seed in options.seeds:
            efficiencies = []
            for directory in options.programs:
                efficiency, columns = measure_run(directory, Path(file.name), seed, cpus)
                efficiencies.append(efficiency)
                print_row(seed, directory, *columns, f"{efficiency:.3f}", f"{efficiency / efficiencies[0]:.2f}")


if __name__ == "__main__":
    main()
