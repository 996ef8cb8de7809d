"""Starts a lab with real agents, and runs programs in its first site and its core."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

DEFAULT_LAB_PROGRAM = Path(__file__).parent.parent / "build/release/bin/stackbond-lab"
DIRECTIONS = ("down", "up")
IPERF_PORT = 5201


@dataclass(frozen=True)
class Lab:
    program: Path
    state_directory: Path
    site_namespace: str
    core_namespace: str
    core_address: str
    # The core's address for traffic that does not pass through stackbond.
    bypass_address: str

    def make_site_command(self, *arguments: str) -> list[str]:
        return ["ip", "netns", "exec", self.site_namespace, *arguments]

    def make_core_command(self, *arguments: str) -> list[str]:
        return ["ip", "netns", "exec", self.core_namespace, *arguments]


def run_command(*arguments: str | Path, accepted_status: int = 0) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode not in (0, accepted_status):
        raise RuntimeError(f"{' '.join(map(str, arguments))} failed:\n{result.stdout[-1000:]}{result.stderr}")
    return result.stdout


@contextlib.contextmanager
def run_in_background(command: list[str], is_quiet: bool = False) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL if is_quiet else None,
                          text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def start_lab(program: Path, scenario: Path, seed: int) -> Iterator[Lab]:
    with tempfile.TemporaryDirectory(prefix="stackbond-bench-") as directory:
        run_command(program, "up", scenario, "--seed", str(seed), "--state-directory", directory)
        try:
            topology = json.loads(Path(directory, "topology.json").read_text())
            core = topology["core"]
            yield Lab(program, Path(directory), topology["sites"][0]["namespace"], core["namespace"], core["address"],
                      core["bypass_address"])
        finally:
            run_command(program, "down", "--state-directory", directory)


@dataclass(frozen=True)
class Channel:
    """The same in both directions. The channels of a site that have the same delay must be equal."""
    rate_mbps: float
    delay_ms: int
    loss_percent: float = 0
    queue_ms: int = 100


def make_scenario(channels: list[Channel], site_count: int = 1) -> str:
    text = "seed = 1\nduration_s = 60\nwarmup_s = 30\n[servers]\ncount = 3\nmax_bundles = 20\n"
    for channel in dict.fromkeys(channels):
        text += (f"[profiles.delay_{channel.delay_ms}]\nqueue_ms = {channel.queue_ms}\nmtu_bytes = 1500\n"
                 f"down_mbps = {channel.rate_mbps}\nup_mbps = {channel.rate_mbps}\n"
                 f"delay_ms = {channel.delay_ms}\nloss_percent = {channel.loss_percent}\n")
    names = json.dumps([f"delay_{channel.delay_ms}" for channel in channels])
    return text + (f"[groups.site]\ncount = {site_count}\nchannels = {names}\ndial_window_s = 1\n"
                   "[traffic]\ndown_mbps = 0\nup_mbps = 0\nzipf_exponent = 0\nsite_cap_percent = 80\n"
                   "burst_on_ms = 1000\nburst_off_ms = 0\ndown_packet_mix = [[1400, 100]]\n"
                   "up_packet_mix = [[1400, 100]]\ninteractive_sites_percent = 0\n"
                   "interactive_packet_bytes = 200\ninteractive_interval_ms = 20\n")


@contextlib.contextmanager
def start_site(program: Path, channels: list[Channel], seed: int) -> Iterator[Lab]:
    """Starts a lab with one site, whose profiles have the names delay_MILLISECONDS."""
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        Path(file.name).write_text(make_scenario(channels))
        with start_lab(program, Path(file.name), seed) as lab:
            yield lab


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Transfer:
    direction: str
    duration_s: int
    congestion_control: str = "cubic"
    flow_count: int = 1
    # Without the bundle, the site's routes or kernel MPTCP select among the bare channels.
    uses_bundle: bool = True
    uses_mptcp: bool = False
    port: int = IPERF_PORT


def wait_for_port(lab: Lab, server: "subprocess.Popen[str]", port: int) -> None:
    """Returns when `server` listens on `port` in the core."""
    while not run_command("ss", "-N", lab.core_namespace, "-Hlntu", f"sport = {port}"):
        if server.poll() is not None:
            raise RuntimeError(f"{server.args!r} exited with {server.returncode}")
        time.sleep(0.05)


def measure_goodput(lab: Lab, transfer: Transfer) -> list[float]:
    """Runs iperf3 and returns the receiver's goodput in each second, in Mbit/s."""
    # `timeout` passes a signal on to the server, which mptcpize does not.
    iperf = ["timeout", str(transfer.duration_s + 60), *["mptcpize", "run"] * transfer.uses_mptcp, "iperf3", "--json",
             "--port", str(transfer.port)]
    server = lab.make_core_command(*iperf, "--server", "--one-off")
    with run_in_background(server, is_quiet=True) as process:
        wait_for_port(lab, process, transfer.port)
        report = json.loads(run_command(*lab.make_site_command(
            *iperf, "--client", lab.core_address if transfer.uses_bundle else lab.bypass_address,
            "--time", str(transfer.duration_s), "--congestion", transfer.congestion_control,
            "--parallel", str(transfer.flow_count),
            "--reverse" if transfer.direction == "down" else "--get-server-output")))
    if "error" in report:
        raise RuntimeError(f"{transfer}: iperf3: {report['error']}")
    intervals = report.get("server_output_json", report)["intervals"][:transfer.duration_s]
    return [interval["sum"]["bits_per_second"] / 1e6 for interval in intervals]


def get_steady_goodput(series: list[float]) -> float:
    """Returns the mean of the second half."""
    half = series[len(series) // 2:]
    return sum(half) / len(half)
