#!/usr/bin/python3
"""Times stackbondctl and the metrics endpoints, and measures their effect on one site's traffic. Needs root.

It starts SCENARIO with `stackbond-lab up` and adds subscribers that never dial. With --attach it only times the
commands, against the state directory of a running `stackbond-lab up` or `stackbond-lab run`.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path
from typing import Callable


def run_program(*arguments: object, input_text: str | None = None) -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, input=input_text, text=True, check=True, capture_output=True).stdout


class Group:
    def __init__(self, program_directory: Path, state_directory: Path) -> None:
        self.ctl_command = [program_directory / "stackbondctl", "--config", state_directory / "ctl.toml"]
        self.directory = state_directory

    def read_config(self, name: str) -> dict[str, object]:
        return tomllib.loads((self.directory / f"{name}.toml").read_text())

    def time_ctl(self, *arguments: object) -> float:
        start_time = time.monotonic()
        run_program(*self.ctl_command, *arguments)
        return time.monotonic() - start_time

    def time_scrape(self, name: str, path: str = "/metrics") -> float:
        monitoring = self.read_config(name)["monitoring"]
        assert isinstance(monitoring, dict)
        namespace = Path("/run/netns") / str(self.read_config("ctl")["network_namespace"])
        header = "Authorization: Bearer " + (self.directory / monitoring["token_file"]).read_text()
        return float(run_program("nsenter", f"--net={namespace}", "curl", "-sf", "--noproxy", "*", "-H", "@-",
                                 "-o", "/dev/null", "-w", "%{time_total}", f"http://{monitoring['address']}{path}",
                                 input_text=header))

    def add_subscribers(self, count: int) -> None:
        public_key = run_program(*self.ctl_command, "key", "generate", self.directory / "extra.key").strip()
        path = self.directory / "subscribers.txt"
        path.write_text("".join(f"extra-{index} {public_key}\n" for index in range(count)))
        run_program(*self.ctl_command, "subscriber", "add", "--file", path)


def print_latencies(group: Group) -> None:
    operations: list[tuple[str, int, Callable[[], float]]] = [
        ("status", 30, lambda: group.time_ctl("status")),
        ("show bundle", 30, lambda: group.time_ctl("show", "bundle", "site-0")),
        ("show loss", 10, lambda: group.time_ctl("show", "loss")),
        ("show bundles", 3, lambda: group.time_ctl("show", "bundles")),
        ("scrape of a server", 30, lambda: group.time_scrape("server-0")),
        ("scrape of a server's channels", 10, lambda: group.time_scrape("server-0", "/metrics/channels")),
        ("scrape of a gateway", 30, lambda: group.time_scrape("gateway-0"))]
    for name, count, time_operation in operations:
        times_ms = [1000 * time_operation() for _ in range(count)]
        print(f"{name}: median {statistics.median(times_ms):.0f} ms, max {max(times_ms):.0f} ms of {count}", flush=True)


def measure_ping(group: Group) -> str:
    topology = json.loads((group.directory / "topology.json").read_text())
    output = run_program("ip", "netns", "exec", topology["sites"][0]["namespace"], "ping", "-c", 500, "-i", 0.01,
                         topology["core"]["address"])
    times_ms = sorted(float(text) for text in re.findall(r"time=([\d.]+)", output))
    return f"{len(times_ms)} of 500 answered, p50 {times_ms[250]:.1f} ms, p99 {times_ms[-6]:.1f} ms"


def print_gateway_cost(group: Group) -> None:
    process_id = json.loads((group.directory / "topology.json").read_text())["gateways"][0]["pid"]
    path = Path(f"/proc/{process_id}/task/{process_id}/stat")

    def read_cpu_seconds() -> float:
        user_ticks, system_ticks = path.read_text().rpartition(")")[2].split()[11:13]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    scrape_count = 100
    cpu_seconds = read_cpu_seconds()
    for _ in range(scrape_count):
        group.time_scrape("gateway-0")
    cost_ms = 1000 * (read_cpu_seconds() - cpu_seconds) / scrape_count
    print(f"CPU time of the gateway's data-plane thread: {cost_ms:.1f} ms per scrape", flush=True)


def print_data_plane_effect(group: Group) -> None:
    owner = json.loads(run_program(*group.ctl_command, "show", "bundle", "site-0", "--json"))["owner"]

    def query_group(stop_event: threading.Event) -> None:
        while not stop_event.wait(0.1):
            group.time_scrape(owner)
            group.time_scrape("gateway-0")
            group.time_ctl("show", "bundle", "site-0")

    for _ in range(3):
        print("ping without queries:", measure_ping(group), flush=True)
        stop_event = threading.Event()
        thread = threading.Thread(target=query_group, args=(stop_event,))
        thread.start()
        try:
            print("ping with queries:   ", measure_ping(group), flush=True)
        finally:
            stop_event.set()
            thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("scenario", type=Path, nargs="?")
    source.add_argument("--attach", type=Path, metavar="STATE_DIRECTORY")
    parser.add_argument("--subscribers", type=int, default=40_000)
    parser.add_argument("--program-directory", type=Path, default=Path("build/release/bin"))
    arguments = parser.parse_args()
    if arguments.attach:
        return print_latencies(Group(arguments.program_directory, arguments.attach))
    lab_program = arguments.program_directory / "stackbond-lab"
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_program(lab_program, "up", arguments.scenario, "--state-directory", directory)
            group = Group(arguments.program_directory, Path(directory))
            group.add_subscribers(arguments.subscribers)
            print_latencies(group)
            print_gateway_cost(group)
            print_data_plane_effect(group)
        finally:
            run_program(lab_program, "down", "--state-directory", directory)


if __name__ == "__main__":
    main()
